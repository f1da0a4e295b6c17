#include "host/spare/unserved_spools.h"

#include <gtest/gtest.h>

#include "host/daemon/ownership.h"
#include "host/spool/disk_folder.h"
#include "scratch_folder.h"
#include "spool/file.h"

namespace hitless::host {
namespace {

class SpoolsOfASpare : public testing::Test {
 protected:
  using Counts = std::map<std::string, size_t>;

  static constexpr spool::SpoolId kId{7};
  static constexpr Lineage kLineage{.cluster_id = 1, .first_epoch = {1}};

  SpoolsOfASpare() { EXPECT_EQ(NoteOwnership(state_.path(), "own", true), absl::OkStatus()); }

  std::filesystem::path StateOf(const std::string& pair) const {
    return Seated({.pair = pair, .state_dir = state_.path(), .machines = {{}, {}}}, {.own_pair = pair == "own"})
        .state_dir;
  }

  DiskFolder Spool(const std::string& pair, bool provisional = false) {
    std::filesystem::create_directories(StateOf(pair));
    DiskFolder folder(SpoolPath(StateOf(pair)));
    const spool::Label label{.id = kId, .lineage = kLineage, .blocks = 1, .provisional = provisional};
    const Bytes frame = spool::FramesOf(label, {}).front();
    EXPECT_FALSE(folder.Append(spool::FileName(kId), 0, frame));
    return folder;
  }

  static pair::Reading ReadingOf(Lineage lineage) { return {1, 1, pair::Record{.arbiter = 1, .lineage = lineage}}; }

  ScratchFolder state_;
  UnservedSpools spools_{state_.path()};
};

TEST_F(SpoolsOfASpare, CountForEveryPairButTheOneThatItServes) {
  for (const char* pair : {"own", "north", "south"}) Spool(pair);
  EXPECT_EQ(spools_.Count(std::nullopt), (Counts{{"own", 1}, {"north", 1}, {"south", 1}}));
  EXPECT_EQ(spools_.Count(StateOf("north")), (Counts{{"own", 1}, {"south", 1}}));
  EXPECT_EQ(spools_.Count(StateOf("own")), (Counts{{"north", 1}, {"south", 1}}));
}

TEST_F(SpoolsOfASpare, ProvisionalOneCountsUnlessItsLineageIsKnownToLive) {
  Spool("north", /*provisional=*/true);
  Spool("south");
  const auto count_after = [&](const pair::Reading& reading) {
    spools_.OnReading("north", reading);
    return spools_.Count(std::nullopt).at("north");
  };
  EXPECT_EQ(spools_.Count(std::nullopt).at("north"), 1);
  EXPECT_EQ(count_after(ReadingOf(kLineage)), 0);
  EXPECT_EQ(count_after({.arbiter = 2}), 1);
  EXPECT_EQ(count_after({2, 1, ReadingOf(kLineage).record}), 1) << "a restored record says nothing of the present";
  EXPECT_EQ(count_after(ReadingOf({.cluster_id = 1, .first_epoch = {5}})), 1);
  spools_.OnReading("south", ReadingOf(kLineage));
  EXPECT_EQ(spools_.Count(std::nullopt).at("south"), 1);
}

TEST_F(SpoolsOfASpare, OneThatHasBeenReleasedDoesNotCount) {
  DiskFolder folder = Spool("north");
  ASSERT_FALSE(spool::WriteCursor(folder, {.label = {.id = kId}, .cursor = {{.block = 2}}}));
  EXPECT_EQ(spools_.Count(std::nullopt).at("north"), 0);
}

}  // namespace
}  // namespace hitless::host
