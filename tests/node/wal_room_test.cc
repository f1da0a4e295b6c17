// The WAL never needs more room than it has.
#include "log/follower.h"
#include "log/snapshot_room.h"
#include "replication/backlog_watch.h"
#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

class WalRoom : public TwoDisks {
 protected:
  static constexpr size_t kDisk = 32 * kMiB;

  WalRoom() {
    pair.wal_slack = 64 * kMiB;
    KillBoth(/*boots=*/false);
    pair.disk_size = kDisk;
    StartBoth();
    EXPECT_EQ(pair.arbiter().record->primary.side, Side::kA);
    pair.Bid(Side::kA, {1}, 0);
    pair.RunFor(1s);
  }
  // Facts that take room in the log, and none in a snapshot.
  void Churn(int turns) {
    for (int turn = 0; turn < turns; ++turn, pair.RunFor(pair.tick)) {
      for (int commit = 0; commit < 16; ++commit) {
        request_ = request_.next();
        pair.BeforeNextTurn(Side::kA, mailbox::frame::Commit{.first = request_, .checkpoint = Bytes(60 * kKiB)});
      }
    }
  }
  // As other files would, or an earlier version's WAL.
  void FillBothDisks() {
    Churn(8);
    pair.RunFor(100ms);
    pair.disk_size = 0;
    for (const auto& [segment, bytes] : pair.wal(Side::kA)) pair.disk_size += bytes.size();
    Churn(1);
  }
  uint64_t failures(Side side) { return pair.node(side).counters().wal_failures; }

 private:
  RequestNumber request_;
};

TEST_F(WalRoom, SnapshotOfABacklogKeepsUpWithAHeavyLog) {
  for (pair.peer_port = 6000; pair.peer_port < 6003; ++pair.peer_port) {
    tag = pair.Open(Side::kA).value();
    for (tsn = 0; tsn < 160; pair.RunFor(pair.tick)) Receive(8, 8 * kKiB);
  }
  ASSERT_GT(pair.node(Side::kA).store().inbound_bytes(), 3 * kMiB);
  const uint64_t segments = pair.node(Side::kA).counters().wal_segments;
  Churn(150);
  EXPECT_EQ(failures(Side::kA) + failures(Side::kB), 0U);
  EXPECT_GT(pair.node(Side::kA).counters().wal_segments, segments + 3);
}

TEST_F(WalRoom, PairWhoseDisksAreBothFullGetsOutOfThat) {
  Receive(100);
  FillBothDisks();
  ASSERT_FALSE(IsSackedWithin(500ms));
  EXPECT_TRUE(IsSackedWithin(10s));
  EXPECT_EQ(state(Side::kA), WalState::kComplete);
  EXPECT_EQ(state(Side::kB), WalState::kComplete);
}

TEST_F(WalRoom, PairWhoseDisksAreBothFullGetsOutOfThatAfterARestart) {
  Receive(100);
  FillBothDisks();
  pair.RunFor(100ms);
  for (const Side side : kSides) pair.Kill(side);
  StartBoth(15s);
  EXPECT_EQ(state(Side::kA), WalState::kComplete);
  EXPECT_EQ(state(Side::kB), WalState::kComplete);
  EXPECT_GE(MessagesResumed(), 100U);
}

// Nothing reaches either disk any more, so a WAL that has been erased is not replaced.
TEST_F(WalRoom, OnlyOneOfTwoFullDisksIsErased) {
  Receive(100);
  FillBothDisks();
  pair.disk_full = true;
  pair.RunFor(20s);
  EXPECT_TRUE(pair.wal(Side::kA).empty() != pair.wal(Side::kB).empty());
  KillBoth();
  EXPECT_GE(MessagesKept(), 100U);
}

TEST_F(TwoDisks, NoRewriteBeginsWhileABacklogDrains) {
  KillBoth(/*boots=*/false);
  pair.wal_slack = 64 * kKiB;
  StartBoth();
  pair.Bid(Side::kA, {1}, 64 * kMiB);
  for (int turn = 0; turn < 25; ++turn, pair.RunFor(8ms)) Receive(40);
  pair.RunFor(3s);
  const auto segments = [&] { return pair.node(Side::kA).counters().wal_segments; };
  const uint64_t before = segments();
  for (uint64_t consumed = 100; consumed <= 900; consumed += 100, pair.RunFor(8ms))
    pair.FromApplication(Side::kA, mailbox::frame::Consumed{{consumed}});
  EXPECT_EQ(segments(), before);
  pair.RunFor(3s);
  EXPECT_EQ(segments(), before + 1);
}

TEST(SnapshotRoom, IsSpentOnlyWhileTheSnapshotStillFits) {
  const auto with_used = [](size_t used) { return log::SnapshotRoom{100 * kMiB, used, 0, 20 * kMiB, 20 * kMiB}; };
  EXPECT_FALSE(with_used(55 * kMiB).is_spent());
  EXPECT_TRUE(with_used(79 * kMiB).is_spent());
  EXPECT_FALSE(with_used(81 * kMiB).is_spent());
}

TEST(SnapshotSize, CoversTheApplicationsNameInEachMessage) {
  const std::string name(64, 'n');
  Replica copy;
  Log log(copy);
  log.Record(mailbox::PositionRestated{name});
  for (int count = 0; count < 10'000; ++count) log.Record(mailbox::FedBack{name, {{1}, {Payload(AsBytes("four"))}}});
  Follower follower(log, {});
  follower.BeginSnapshot();
  while (follower.is_restating()) {
    follower.Seal({});
    ASSERT_TRUE(follower.feed().OnAcknowledged(follower.feed().sealed(), {}));
  }
  EXPECT_GE(follower.snapshot_size(), follower.restated_in_all());
}

TEST(BacklogWatch, TellsALongBacklogThatStandsFromOneThatDrains) {
  replication::BacklogWatch stands, drains;
  for (size_t step = 0; step < 20; ++step) {
    const AwakeTime awake = AwakeTime{} + step * 100ms;
    EXPECT_EQ(stands.IsLongAndDraining(awake, 160 * kMiB), step < 5);
    EXPECT_TRUE(drains.IsLongAndDraining(awake, (1000 - 5 * step) * kMiB));
  }
}

}  // namespace
}  // namespace hitless::node
