#include <sys/prctl.h>

#include "player.h"

int main(int argc, char** argv) {
  // The default slack, 50 µs, would be added to the wait of every message.
  prctl(PR_SET_TIMERSLACK, 1000);
  const hitless::peer::Options options = hitless::peer::ParseOptions(argc, argv);
  hitless::peer::Player(options).Run();
}
