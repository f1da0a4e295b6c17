// Disks that are smaller than the limits of memory need.
#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

class SmallDisks : public WalOnDisk {
 protected:
  static constexpr size_t kDisk = 24 * kMiB;
  static constexpr size_t kMessage = 8 * kKiB;

  SmallDisks() {
    pair.wal_always = true;
    pair.wal_slack = 64 * kMiB;
  }

  void OpenAssociations() {
    pair.Form();
    for (pair.peer_port = 5000; pair.peer_port < 5020; ++pair.peer_port) tags_.push_back(pair.Open(Side::kA).value());
  }
  // Each stays within the window of its handshake. Together they offer more than the disk holds.
  void OfferABacklog() {
    for (tsn = 1; tsn <= 200; ++tsn, pair.RunFor(16ms)) {
      pair.peer_port = 5000;
      for (const uint32_t each : tags_) {
        pair.FromPeer(Side::kA, each, fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, kMessage));
        ++pair.peer_port;
      }
    }
    pair.RunFor(2s);
  }
  void ExpectThatItCanBeRead(Side side = Side::kA) {
    const Node& node = pair.node(side);
    EXPECT_GT(node.store().inbound_bytes(), kDisk / 10);
    pair.Bid(side, {1}, 64 * kMiB);
    pair.RunFor(1s);
    ASSERT_EQ(pair.attachments, 1U);
    for (int round = 0; round < 100; ++round, pair.RunFor(50ms))
      pair.FromApplication(side, mailbox::frame::Consumed{node.copies().front()->mailboxes.PositionOf("echo").offered});
    EXPECT_EQ(node.store().inbound_bytes(), 0U);
    EXPECT_EQ(node.counters().wal_failures, 0U);
  }

 private:
  std::vector<uint32_t> tags_;
};

TEST_F(SmallDisks, TakeNoBacklogThatCouldNotBeRead) {
  pair.disk_size = kDisk;
  OpenAssociations();
  OfferABacklog();
  ExpectThatItCanBeRead();
}

TEST_F(SmallDisks, PassTheirTrialWithAllThatTheyTake) {
  pair.disk_size = kDisk;
  pair.wal_slack = kDisk / 4 * 3;
  OpenAssociations();
  OfferABacklog();
  const size_t held = pair.node(Side::kA).store().inbound_bytes();
  ASSERT_GT(held, kDisk / 10);
  EXPECT_LE(pair.room_asked, kDisk);
  EXPECT_GT(pair.room_asked, 2 * held);
}

TEST_F(SmallDisks, ThatOtherFilesFillLeaveALonePrimaryRoomForAReader) {
  OpenAssociations();
  pair.Kill(Side::kB);
  pair.disk_size = kDisk;  // the files that the WAL has
  pair.RunFor(2s);
  OfferABacklog();
  ExpectThatItCanBeRead();
}

class SmallerDiskOfTheStandby : public SmallDisks, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(WalAlways, SmallerDiskOfTheStandby, testing::Bool());

TEST_P(SmallerDiskOfTheStandby, HoldsTheBacklogThatItInherits) {
  pair.wal_always = GetParam();
  pair.file_system_sizes[Index(Side::kB)] = pair.disk_size = kDisk;
  pair.sound_disk = Side::kA;
  OpenAssociations();
  OfferABacklog();
  pair.Kill(Side::kA);
  pair.RunFor(3s);
  ExpectThatItCanBeRead(Side::kB);
}

TEST_P(SmallerDiskOfTheStandby, CountsWhileThatMachineIsAwayAndThroughARestart) {
  pair.wal_always = GetParam();
  pair.file_system_sizes[Index(Side::kB)] = pair.disk_size = kDisk;
  pair.sound_disk = Side::kA;
  OpenAssociations();
  pair.Kill(Side::kB);
  pair.RunFor(2s);
  pair.Kill(Side::kA);
  pair.Start(Side::kA);
  pair.RunFor(3s);
  OfferABacklog();
  EXPECT_GT(pair.node(Side::kA).store().inbound_bytes(), kDisk / 10);
  EXPECT_LT(pair.node(Side::kA).store().inbound_bytes(), kDisk / 2);
}

TEST_F(SmallDisks, CloseNoWindowWhileTheOtherHasRoom) {
  pair.disk_size = kDisk;
  pair.sound_disk = Side::kB;
  OpenAssociations();
  OfferABacklog();
  EXPECT_GT(pair.node(Side::kA).store().inbound_bytes(), kDisk);
}

TEST_F(TwoDisks, CompactionRestsThoughTheStateIsMostlyACheckpoint) {
  pair.Bid(Side::kA, {1}, kMiB);
  pair.RunFor(100ms);
  pair.FromApplication(Side::kA, mailbox::frame::Commit{.first = {1}, .through = {1}, .checkpoint = Bytes(60 * kKiB)});
  pair.RunFor(100ms);
  const uint64_t before = pair.node(Side::kA).counters().wal_segments;
  for (int round = 0; round < 30; ++round) ASSERT_TRUE(IsSackedWithin(100ms));
  EXPECT_LE(pair.node(Side::kA).counters().wal_segments, before + 1);
}

TEST(SmallDisk, LetsOneTableGrowIntoTheRoomThatIsFreeAndThenTakesFewerMessages) {
  constexpr size_t kRoom = 40 * kMiB;
  sctp::Config config;
  for (const char* name : {"a", "b", "c", "d"}) config.listeners.push_back({.application = name});
  DiskBudget budget(config);
  Replica copy;
  ASSERT_TRUE(copy.mailboxes.Apply(mailbox::PositionRestated{"a"}));
  const Bytes value(1000);
  for (uint64_t number = 0; copy.mailboxes.table_bytes() < config.TableMemoryOf("a"); ++number) {
    mailbox::TableChanged fact{.application = "a", .after = number};
    mailbox::TableEntry{.key = AsBytes(std::to_string(number)), .value = value}.AppendTo(fact.changes);
    ASSERT_TRUE(copy.mailboxes.Apply(fact));
    if (budget.Follow({kRoom}, copy)) budget.LimitGrants(config);
  }
  EXPECT_GT(copy.mailboxes.table_bytes(), kRoom / 5);
  EXPECT_LT(copy.mailboxes.table_bytes() + budget.receive_memory(), kRoom / 3);
}

TEST(SmallDisk, TakesFewerMessagesBesideManyCheckpoints) {
  constexpr size_t kRoom = 40 * kMiB;
  constexpr size_t kAssociations = 1000;
  sctp::Config config;
  config.listeners.push_back({.application = "a"});
  DiskBudget budget(config);
  Replica copy;
  ASSERT_TRUE(copy.mailboxes.Apply(mailbox::PositionRestated{"a"}));
  const Bytes checkpoint(mailbox::kMaxAssociationCheckpointSize);
  for (uint64_t id = 1; id <= kAssociations; ++id) {
    ASSERT_TRUE(copy.mailboxes.Apply(mailbox::CheckpointRestated{"a", {id}, checkpoint}));
    budget.Follow({kRoom}, copy);
  }
  EXPECT_LT(kAssociations * checkpoint.size() + budget.receive_memory(), kRoom / 3);
}

TEST_F(TwoDisks, StandbyKeepsItsWalIfNoSnapshotWouldFitInItsPlace) {
  Receive(200);
  pair.RunFor(1s);
  pair.sound_disk = Side::kA;
  pair.disk_size = 0;
  for (const auto& [segment, bytes] : pair.wal(Side::kB)) pair.disk_size += bytes.size();
  Receive(400);
  pair.RunFor(10s);
  ASSERT_NE(state(Side::kB), WalState::kComplete);
  KillBoth();
  EXPECT_GE(SpooledBy(Side::kB), 200U);
}

}  // namespace
}  // namespace hitless::node
