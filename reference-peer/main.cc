#include "player.h"

int main(int argc, char** argv) {
  const hitless::peer::Options options = hitless::peer::ParseOptions(argc, argv);
  hitless::peer::Player(options).Run();
}
