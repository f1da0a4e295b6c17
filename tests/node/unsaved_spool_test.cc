// Real nodes and real shelves: where a spool gets to, and what the pair says of it meanwhile.
#include "shelves_fixture.h"

namespace hitless::node {
namespace {

class UnsavedSpool : public NodesWithShelves {
 protected:
  // A drops B, and then comes back empty. So B's stale copy is the last, and B spools it.
  void LeaveTheLastCopyWithB() {
    pair.Form();
    RunFor(100ms);
    const uint32_t tag = pair.Open(Side::kA).value();
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(1, sim::kUnordered | fuzz::kWholeMessage, 100));
    RunFor(1s);
    pair.paused = Side::kB;
    RunFor(500ms);  // Too short for the record to note a position that B lacks.
    pair.Kill(Side::kA);
    pair.wal(Side::kA).clear();
    pair.paused.reset();
    pair.Start(Side::kA);
    RunFor(10s);
    ASSERT_EQ(pair.node(Side::kB).status().spools.size(), 1);
  }

  void ExpectProtected(bool expected) {
    for (const Side side : kSides) {
      const Status status = pair.node(side).status();
      EXPECT_TRUE(status.verdict.in_sync());
      EXPECT_EQ(status.verdict.is_redundant(), expected) << status.why_unprotected;
    }
  }

  bool MayStop(Side side) const { return !pair.node(primary()).status().why_not_stop[Index(side)]; }
};

TEST_F(UnsavedSpool, IsAFlawAndForbidsStoppingItsMachineUntilBothDisksHaveIt) {
  calls_get_through = false;
  LeaveTheLastCopyWithB();
  ASSERT_EQ(pair.node(Side::kB).status().spools[0].state, spool::State::kOnDisk);
  ExpectProtected(false);
  EXPECT_FALSE(MayStop(Side::kB));
  calls_get_through = true;
  RunFor(2s);
  EXPECT_EQ(folder(Side::kA).files, folder(Side::kB).files);
  ExpectProtected(true);
  EXPECT_TRUE(MayStop(Side::kB));
}

TEST_F(UnsavedSpool, MayBeOnAnyDiskUntilItsFolderHasBeenRead) {
  pair.Form();
  pair.RunFor(3s);
  ExpectProtected(false);
  RunFor(100ms);
  ExpectProtected(true);
}

TEST_F(UnsavedSpool, MayBeOnAnyMachineSoEveryReleaseIsKeptWhileItsLineageHasNoSeal) {
  pair.Form();
  RunFor(100ms);
  pair.paused = Side::kB;
  RunFor(1s);
  const auto releases = [&](Side side) { return pair.node(side).copies().back()->mailboxes.releases(); };
  constexpr uint32_t kLineages = 60;
  for (uint32_t lineage = 0; lineage < kLineages; ++lineage) {
    const mailbox::ReleasedNames names{.lineage = {lineage},
                                       .items = std::vector<spool::SpoolDigest>(mailbox::ReleasedNames::kInPiece)};
    pair.OnSpoolReport(Side::kA, {.decisions = {.releases = {{"echo", names}}}, .releases_seen = lineage});
    pair.RunFor(20ms);
  }
  EXPECT_EQ(releases(Side::kA).pieces().size(), kLineages);
  pair.paused.reset();
  RunFor(5s);
  for (const Side side : kSides) EXPECT_EQ(releases(side).pieces().size(), kLineages);
}

TEST_F(UnsavedSpool, OfWhichNothingIsLeftIsToldOnlyIfTheMateHasNoCopy) {
  LeaveTheLastCopyWithB();
  const sim::SpoolFolder sound = folder(primary());
  const auto is_told = [&] {
    return std::ranges::any_of(pair.node(primary()).status().spools,
                               [](const spool::Status& spool) { return spool.application == "echo" && spool.damaged; });
  };
  for (const Side side : kSides) {
    folder(side).files.begin()->second.clear();
    RestartShelf(side);
    RunFor(3s);
    EXPECT_EQ(folder(side).files, sound.files);
    EXPECT_FALSE(is_told());
  }
  folder(primary()).files.clear();
  folder(Other(primary())).files.begin()->second.clear();
  for (const Side side : kSides) RestartShelf(side);
  RunFor(4s);
  EXPECT_TRUE(is_told());
  ExpectProtected(true);
}

TEST_F(UnsavedSpool, IsCopiedAgainToADiskThatHasLostIt) {
  LeaveTheLastCopyWithB();
  for (const Side side : kSides) {
    folder(side).files.clear();
    RunFor(3s);
    EXPECT_EQ(folder(side).files.size(), 1);
    ExpectProtected(true);
  }
}

TEST_F(UnsavedSpool, ThatItsDiskFailsGoesToTheOtherAndThenHoldsUpNoStop) {
  folder(Side::kB).full = true;
  calls_get_through = false;
  LeaveTheLastCopyWithB();
  EXPECT_TRUE(pair.node(Side::kB).status().spool_only_in_memory);
  calls_get_through = true;
  RunFor(3s);
  EXPECT_FALSE(pair.node(Side::kB).status().spool_only_in_memory);
  ExpectProtected(false);
  EXPECT_FALSE(MayStop(Side::kA)) << "its disk is the only one";
  pair.Stop(Side::kB);
  RunFor(5s);
  EXPECT_TRUE(pair.node(Side::kB).may_exit());
  EXPECT_EQ(folder(Side::kA).files.size(), 1);
}

TEST_F(UnsavedSpool, StaysInMemoryRatherThanTakeTheWalsRoomUntilTheNodeStops) {
  pair.wal_slack = 64 * kKiB;
  folder(Side::kB).capacity = pair.wal_slack;
  calls_get_through = false;
  LeaveTheLastCopyWithB();
  EXPECT_EQ(pair.node(Side::kB).status().spools[0].state, spool::State::kInMemory);
  EXPECT_TRUE(folder(Side::kB).files.empty());
  RunFor(60s);  // Attempts have become rare.
  pair.Stop(Side::kB);
  RunFor(20s);
  EXPECT_TRUE(pair.node(Side::kB).may_exit());
  EXPECT_FALSE(folder(Side::kB).files.empty());
}

TEST_F(UnsavedSpool, StopsNoSwitchoverEitherWay) {
  folder(Side::kB).full = true;
  calls_get_through = false;
  LeaveTheLastCopyWithB();
  for (int turn = 0; turn < 2; ++turn) {
    const Side former = primary();
    ASSERT_EQ(pair.Switchover(former), std::nullopt);
    RunFor(3s);
    EXPECT_EQ(primary(), Other(former));
    ExpectProtected(false);
  }
}

// A drops B and restarts. B wakes without the arbiter, and so stays joining.
class CopyOfAJoiningNode : public ::testing::Test {
 protected:
  void SetUp() override {
    pair.configure = [](pair::Config& config) { config.cold_start_after = 500ms; };
    pair.Form();
    const uint32_t tag = pair.Open(Side::kA).value();
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(1, sim::kUnordered | fuzz::kWholeMessage, 100));
    pair.RunFor(1s);
    pair.paused = Side::kB;
    pair.RunFor(1s);
    pair.Kill(Side::kA);
  }

  Status RestartAndWake() {
    pair.Start(Side::kA);
    pair.RunFor(3s);
    pair.arbiter_away = true;
    pair.paused.reset();
    pair.RunFor(3s);
    EXPECT_EQ(pair.node(Side::kA).role(), Role::kPrimary);
    EXPECT_EQ(pair.node(Side::kB).role(), Role::kJoining);
    EXPECT_EQ(pair.spooled_messages, 0);
    return pair.node(Side::kB).status();
  }

  fuzz::SmallPair pair;
};

TEST_F(CopyOfAJoiningNode, IsOnlyInMemoryFromTheEndOfItsLineageUntilItIsSpooled) {
  pair.wal(Side::kA).clear();
  EXPECT_TRUE(RestartAndWake().spool_only_in_memory);
  pair.writes_spools = true;
  pair.arbiter_away = false;
  pair.RunFor(10s);
  EXPECT_GT(pair.spooled_messages, 0);
  EXPECT_FALSE(pair.node(Side::kB).status().spool_only_in_memory);
}

TEST_F(CopyOfAJoiningNode, ForbidsNoStopWhileItsLineageLives) { EXPECT_FALSE(RestartAndWake().spool_only_in_memory); }

}  // namespace
}  // namespace hitless::node
