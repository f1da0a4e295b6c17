// A pair is not protected while the only copy of an ended lineage's messages is in one machine's memory.
#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

class UnsavedSpool : public ::testing::Test {
 protected:
  // A drops B, and then comes back empty. So B's stale copy is the last, and B begins to spool it.
  void SetUp() override {
    pair.Form();
    const uint32_t tag = pair.Open(Side::kA).value();
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(1, sim::kUnordered | fuzz::kWholeMessage, 100));
    pair.RunFor(1s);
    pair.paused = Side::kB;
    pair.RunFor(1s);
    pair.Kill(Side::kA);
    pair.wal(Side::kA).clear();
    pair.paused.reset();
    pair.Start(Side::kA);
    pair.RunFor(10s);
    ASSERT_GT(pair.spooled_messages, 0);
  }

  void Report(spool::State state) {
    spool::Report report{.spools = {{.state = state}}, .seen = {1}};
    if (state == spool::State::kOnDisk) report.safe = {report.seen};
    pair.OnSpoolReport(Side::kB, report);
    pair.RunFor(100ms);
  }

  void ExpectProtected(bool expected) {
    for (const Side side : kSides) {
      const Status status = pair.node(side).status();
      EXPECT_TRUE(status.verdict.in_sync());
      EXPECT_EQ(status.is_protected, expected) << status.why_unprotected;
    }
  }

  Side primary() const { return pair.node(Side::kA).role() == Role::kPrimary ? Side::kA : Side::kB; }

  fuzz::SmallPair pair;
};

TEST_F(UnsavedSpool, IsAFlawOnBothNodesFromTheFailedWriteUntilItIsOnTheDisk) {
  Report(spool::State::kWriting);
  ExpectProtected(true);
  Report(spool::State::kInMemory);
  ExpectProtected(false);
  Report(spool::State::kOnDisk);
  ExpectProtected(true);
}

TEST_F(UnsavedSpool, IsShownThoughTheShelfHasNeverReportedIt) {
  EXPECT_TRUE(pair.node(Side::kB).status().spool_only_in_memory);
  pair.RunFor(Spooler::kHangsAfter);
  ExpectProtected(false);
  const Status status = pair.node(Side::kB).status();
  ASSERT_EQ(status.spools.size(), 1);
  EXPECT_EQ(status.spools[0].state, spool::State::kInMemory);
}

TEST_F(UnsavedSpool, IsAFlawWhileItsWriteHangsButNotWhileThatIsSlow) {
  for (int step = 0; step < 3; ++step) {
    Report(spool::State::kWriting);
    pair.RunFor(Spooler::kHangsAfter - 1s);
    ExpectProtected(true);
    EXPECT_TRUE(pair.node(Side::kB).status().spool_only_in_memory);
  }
  pair.RunFor(2s);
  ExpectProtected(false);
  EXPECT_EQ(pair.node(Side::kB).status().spools.at(0).state, spool::State::kInMemory);
  Report(spool::State::kOnDisk);
  ExpectProtected(true);
  EXPECT_FALSE(pair.node(Side::kB).status().spool_only_in_memory);
}

TEST_F(UnsavedSpool, StopsNoSwitchoverEitherWay) {
  Report(spool::State::kInMemory);
  for (int turn = 0; turn < 2; ++turn) {
    const Side former = primary();
    ASSERT_EQ(pair.Switchover(former), std::nullopt);
    pair.RunFor(3s);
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
