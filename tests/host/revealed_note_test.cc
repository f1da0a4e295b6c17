#include "host/wal/revealed_note.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace hitless::host {
namespace {

class NoteOfWhatWasRevealed : public testing::Test {
 protected:
  NoteOfWhatWasRevealed() { std::filesystem::create_directories(folder_); }
  ~NoteOfWhatWasRevealed() override { std::filesystem::remove_all(folder_); }
  node::Revealed OpenAt(Duration since_boot) { return RevealedNote().Open(folder_, folder_, Instant(since_boot)); }

  const std::filesystem::path folder_ = "/dev/shm/hitless-revealed-" + std::to_string(getpid());
};

TEST_F(NoteOfWhatWasRevealed, OutlastsItsProcess) {
  const Lineage lineage{7, {3}};
  {
    RevealedNote note;
    EXPECT_EQ(note.Open(folder_, folder_, Instant(10s)).stamp, pair::LogStamp{});
    note.Write(lineage, {{4}, 99});
  }
  const node::Revealed found = OpenAt(20s);
  EXPECT_EQ(found.In(lineage), (pair::LogStamp{{4}, 99}));
  EXPECT_EQ(found.known_since, Instant(10s));
}

TEST_F(NoteOfWhatWasRevealed, ThatIsMissingSaysNothingOfTheTimeSinceTheBoot) {
  OpenAt(10s);
  std::filesystem::remove(folder_ / "revealed");
  EXPECT_EQ(OpenAt(20s).known_since, Instant(20s));
}

TEST_F(NoteOfWhatWasRevealed, BeginsWithTheBootIfTheLastGatewayRanInAnother) {
  std::ofstream(folder_ / "boot") << "00000000-0000-0000-0000-000000000000\n";
  EXPECT_EQ(OpenAt(20s).known_since, Instant{});
}

}  // namespace
}  // namespace hitless::host
