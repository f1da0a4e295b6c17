// A WAL that has fallen behind a long backlog, and the takeover that finds it so.
#include <set>

#include "base/overloaded.h"
#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

// The pair holds a backlog that B's disk would take four seconds to write.
class LateWal : public TwoDisks {
 protected:
  LateWal() {
    pair.Kill(Side::kB);
    pair.wal_window = 32 * kKiB;
    pair.wal_slack = 64 * kMiB;
    pair.Start(Side::kB);
    pair.RunFor(2s);
    pair.Bid(Side::kA, {1}, 64 * kMiB);
    for (int turn = 0; turn < 25; ++turn, pair.RunFor(8ms)) Receive(40);
    pair.RunFor(1s);
    EXPECT_TRUE(is_shared());
    pair.on_event = [this](std::string_view event) { restarts += event == "wal_behind" ? 1 : 0; };
    pair.on_packet = [this](Side, const sim::Packet& packet) {
      signs_of_life += packet.Has(sim::ChunkType::kCookieAck) ? 1 : 0;
      for (const sim::Chunk& chunk : packet.chunks) {
        if (chunk.type == sim::ChunkType::kSack) sacked = sim::Reader{chunk.value}.U32();
      }
    };
  }

  // The application consumes as much as arrives, so the backlog stays as long as it is.
  void PassThrough(int kilobytes) {
    for (; kilobytes > 0; kilobytes -= 20) {
      Receive(20);
      consumed += 20;
      pair.FromApplication(Side::kA, mailbox::frame::Consumed{{consumed + 1}});  // The first delivery is the Up.
    }
    pair.RunFor(500ms);
  }
  void MendDiskOfB() {
    pair.disk_stalls.reset();
    pair.disk_full = false;
    pair.sound_disk = Side::kB;
    pair.sound_kib_takes = 4ms;
  }
  // These reach B's memory, and no disk.
  void ReceiveAsTheDiskOfAFails(int messages) {
    pair.sound_disk = Side::kB;
    pair.disk_full = true;
    Receive(messages);
    pair.RunFor(200ms);
  }
  void TakeOver() {
    pair.Kill(Side::kA);
    while (pair.node(Side::kB).role() != Role::kPrimary) pair.RunFor(1ms);
  }
  bool SuccessorSacksWithin(Duration limit) {
    for (int i = 0; i < 2; ++i)
      pair.FromPeer(Side::kB, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    for (; limit > 0s && sacked != tsn; limit -= 8ms) pair.RunFor(8ms);
    return sacked == tsn;
  }
  // The TSNs of the unread messages that the two disks have.
  std::set<uint32_t> MessagesOnDisks() {
    std::set<uint32_t> tsns;
    KillBoth();
    for (const Side side : kSides) {
      pair.Start(side);
      pair.RunFor(1ms);
      for (const Replica* copy : pair.node(side).copies()) {
        for (const auto [number, delivery] : copy->mailboxes.Find("echo")->deliveries().From({})) {
          delivery.Visit(Overloaded{
              [&](const mailbox::Received& message) { tsns.insert(static_cast<uint32_t>(message.tsns.first.value)); },
              [](const auto&) {}});
        }
      }
      pair.Kill(side);
    }
    return tsns;
  }
  void ExpectEverySackOnADisk() {
    const std::set<uint32_t> kept = MessagesOnDisks();
    for (uint32_t each = consumed + 1; each <= sacked; ++each) ASSERT_TRUE(kept.contains(each)) << each;
  }

  uint32_t consumed = 0;
  uint32_t sacked = 0;
  int restarts = 0;
  int signs_of_life = 0;
};

TEST_F(LateWal, CatchesUpWithoutBeginningAnew) {
  pair.disk_stalls = Side::kB;
  PassThrough(400);
  MendDiskOfB();
  pair.RunFor(2500ms);
  EXPECT_EQ(restarts, 0);
  EXPECT_TRUE(is_shared());
}

TEST_F(LateWal, BeginsAnewIfItsQueueIsLongerThanTheBacklog) {
  pair.disk_stalls = Side::kB;
  PassThrough(1400);
  EXPECT_EQ(restarts, 1);
}

TEST_F(LateWal, OfASuccessorSkipsWhatThePredecessorsDiskHas) {
  pair.disk_stalls = Side::kB;
  PassThrough(800);
  ReceiveAsTheDiskOfAFails(10);
  TakeOver();
  MendDiskOfB();
  EXPECT_TRUE(SuccessorSacksWithin(700ms));
  EXPECT_EQ(state(Side::kB), WalState::kFilling);
  ExpectEverySackOnADisk();
}

TEST_F(LateWal, OfASuccessorThatHadStoppedWritesFirstWhatNoDiskHas) {
  pair.disk_stalls = Side::kB;
  PassThrough(1400);
  ReceiveAsTheDiskOfAFails(300);
  TakeOver();
  MendDiskOfB();
  EXPECT_TRUE(SuccessorSacksWithin(2500ms));
  EXPECT_EQ(state(Side::kB), WalState::kFilling);
  ExpectEverySackOnADisk();
}

// Of these commits, only the last checkpoint is left to write.
TEST_F(LateWal, OfASuccessorWritesFirstWhatNoDiskHasThoughAnOverloadHasMadeThatMuch) {
  pair.disk_stalls = Side::kB;
  PassThrough(1400);
  pair.sound_disk = Side::kB;
  pair.disk_full = true;
  for (uint64_t request = 1; request <= 570; ++request)
    pair.BeforeNextTurn(Side::kA, mailbox::frame::Commit{.first = {request}, .checkpoint = Bytes(60 * kKiB)});
  pair.RunFor(200ms);
  TakeOver();
  MendDiskOfB();
  EXPECT_TRUE(SuccessorSacksWithin(3500ms));
  EXPECT_EQ(state(Side::kB), WalState::kFilling);
  ExpectEverySackOnADisk();
}

TEST_F(LateWal, OfASuccessorWritesFirstTheCheckpointsAndReleasesThatNoDiskHas) {
  pair.spools.emplace_back();
  pair.disk_stalls = Side::kB;
  PassThrough(1400);
  ReceiveAsTheDiskOfAFails(1);
  const AssociationId id = pair.node(Side::kA).Describe({}, 1).front().id;
  const Bytes checkpoint(3, 7);
  const mailbox::Selection selection{.checkpoints = {{id, checkpoint}}};
  pair.FromApplication(Side::kA,
                       mailbox::frame::Commit{.first = {1}, .through = {consumed + 1}, .selection = selection});
  pair.OnSpoolReport(Side::kA, {.has_files = true, .decisions = {.releases = {{.application = "echo"}}}});
  pair.RunFor(50ms);
  TakeOver();
  MendDiskOfB();
  ASSERT_TRUE(SuccessorSacksWithin(700ms));
  KillBoth();
  pair.Start(Side::kB);
  pair.RunFor(1ms);
  const Replica& copy = *pair.node(Side::kB).copies().front();
  ASSERT_FALSE(copy.whole);
  EXPECT_EQ(copy.mailboxes.Find("echo")->CheckpointOf(id), Bytes(3, 7));
  EXPECT_EQ(copy.mailboxes.releases().last(), 1U);
}

TEST_F(LateWal, OfASuccessorThatHasServedForbidsTheResumptionOfBothOlderOnes) {
  pair.disk_stalls = Side::kB;
  PassThrough(800);
  TakeOver();
  MendDiskOfB();
  ASSERT_TRUE(SuccessorSacksWithin(700ms));
  KillBoth();
  pair.arbiter().record->wal.position = 0;  // The mark is up to a second behind.
  StartBoth(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
}

TEST_F(LateWal, OfASuccessorBecomesWholeAndIsThenResumedAlone) {
  pair.disk_stalls = Side::kB;
  PassThrough(800);
  TakeOver();
  MendDiskOfB();
  ASSERT_TRUE(SuccessorSacksWithin(700ms));
  pair.RunFor(6s);
  KillBoth(/*boots=*/false);
  pair.Start(Side::kB);
  pair.RunFor(1s);
  EXPECT_EQ(MessagesResumed(), tsn);
}

TEST_F(LateWal, OfASuccessorThatStillHangsLeavesThePeersSignsOfLife) {
  pair.disk_stalls = Side::kB;
  PassThrough(800);
  TakeOver();
  ASSERT_FALSE(SuccessorSacksWithin(300ms));
  ASSERT_FALSE(SuccessorSacksWithin(8ms));
  EXPECT_EQ(signs_of_life, 2);
}

// A lone primary holds 30 MB, and its disk takes 25 ms for a sync and writes 100 MB/s.
class SnapshotOnASlowDisk : public WalOnDisk {
 protected:
  SnapshotOnASlowDisk() {
    pair.wal_always = true;
    pair.wal_slack = 64 * kMiB;
    pair.configure_sctp = [](sctp::Config& config) { config.listeners.front().group.receive_window = 64 * kMiB; };
    pair.Start(Side::kA);
    pair.RunFor(3s);
    tag = pair.Open(Side::kA).value();
    for (int turn = 0; turn < 500; ++turn, pair.RunFor(8ms))
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 60'000));
    pair.RunFor(100ms);
    EXPECT_GE(pair.node(Side::kA).store().inbound_bytes(), 30'000'000U);
    pair.tick = 1ms;
    pair.group_sync_takes = [](size_t bytes) { return 25ms + 10ns * bytes; };
  }
  Duration TimeToFill(Side side) {
    Duration taken{};
    while (pair.node(side).status().wal != WalState::kFilling) pair.RunFor(1ms);
    for (; pair.node(side).status().wal != WalState::kComplete && taken < 20s; taken += 10ms) IsSackedWithin(10ms);
    return taken;
  }
};

TEST_F(SnapshotOnASlowDisk, ThatOutputWaitsForIsHurried) {
  pair.disk_full = true;
  ASSERT_FALSE(IsSackedWithin(100ms));
  pair.disk_full = false;
  EXPECT_LT(Milliseconds(TimeToFill(Side::kA)), 1000);
}

TEST_F(SnapshotOnASlowDisk, BesideLiveWritesDoesNotCrawlAndMakesTheDiskNoFlaw) {
  pair.on_event = [](std::string_view event) { EXPECT_NE(event, "disk_late"); };
  pair.Start(Side::kB);
  EXPECT_LT(Milliseconds(TimeToFill(Side::kB)), 1500);
}

// A's disk lacks what came just before B's WAL began.
TEST_F(SnapshotOnASlowDisk, ThatAFailureWouldHaveToWaitForIsAFlaw) {
  pair.disk_stalls = Side::kA;
  ASSERT_FALSE(IsSackedWithin(100ms));
  pair.Start(Side::kB);
  while (pair.node(Side::kB).role() != Role::kStandby) pair.RunFor(1ms);
  pair.RunFor(100ms);
  ASSERT_EQ(pair.node(Side::kB).status().wal, WalState::kFilling);
  EXPECT_TRUE(pair.node(Side::kA).status().verdict.Fails(Side::kB, pair::Check::kDisk));
  pair.disk_stalls.reset();
  pair.RunFor(100ms);
  ASSERT_EQ(pair.node(Side::kB).status().wal, WalState::kFilling);
  EXPECT_FALSE(pair.node(Side::kA).status().verdict.Fails(Side::kB, pair::Check::kDisk));
}

// The pair holds 3 MB, and checkpoints take half of what the disks can write. So every batch meets a queue.
TEST_F(WalOnDisk, SnapshotThatTheLogHasOutgrownEndsAlthoughTheDiskIsBusy) {
  pair.wal_always = true;
  pair.wal_slack = kMiB;
  pair.configure_sctp = [](sctp::Config& config) { config.listeners.front().group.receive_window = 64 * kMiB; };
  pair.Form();
  tag = pair.Open(Side::kA).value();
  pair.Bid(Side::kA, {1}, kKiB);
  for (int turn = 0; turn < 50; ++turn, pair.RunFor(8ms))
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 60'000));
  pair.tick = 1ms;
  uint64_t requests = 0;
  size_t longest = 0;
  for (int turn = 0; turn < 2000; ++turn, pair.RunFor(1ms)) {
    pair.group_sync_takes = [turn](size_t bytes) { return (turn < 10 ? 1ms : 10ms + turn * 5us) + 10ns * bytes; };
    pair.BeforeNextTurn(Side::kA, mailbox::frame::Commit{.first = {++requests}, .checkpoint = Bytes(50'000)});
    for (const Side side : kSides) longest = std::max(longest, pair.wal(side).rbegin()->second.size());
  }
  EXPECT_GT(longest, 7 * kMiB);
  EXPECT_LT(longest, 24 * kMiB);
}

class DiskOfAStandby : public WalOnDisk {
 protected:
  void Form() {
    pair.sound_disk = Side::kA;
    pair.Form();
    tag = pair.Open(Side::kA).value();
    pair.RunFor(2s);
    ASSERT_TRUE(is_protected());
  }
  bool IsProtectedAfterAHangOf(Duration hang) {
    pair.disk_hangs = true;
    EXPECT_TRUE(IsSackedWithin(hang));
    pair.disk_hangs = false;
    pair.RunFor(100ms);
    return is_protected();
  }
  bool is_protected() { return pair.node(Side::kA).status().is_protected; }
};

TEST_F(DiskOfAStandby, WithMemoryAloneIsHeldToTheLimitsOfAWal) {
  Form();
  pair.sync_takes = 24ms;
  pair.RunFor(5s);
  EXPECT_TRUE(is_protected());
  pair.sync_takes = 150ms;
  pair.RunFor(4s);
  EXPECT_FALSE(is_protected());
  pair.sync_takes = 0s;
  pair.RunFor(8s);
  EXPECT_TRUE(is_protected());
  pair.sync_takes = 600ms;
  pair.RunFor(1500ms);
  EXPECT_FALSE(is_protected());
}

TEST_F(DiskOfAStandby, IsHeldAgainstTheDeclaredTimersOfThePeers) {
  pair.wal_always = true;
  pair.configure_sctp = [](sctp::Config& config) { config.listeners.front().group.peer_failover = 240ms; };
  Form();
  EXPECT_TRUE(IsProtectedAfterAHangOf(200ms));
  EXPECT_FALSE(IsProtectedAfterAHangOf(300ms));
}

TEST_F(DiskOfAStandby, IsHeldAgainstTheTimersOfAGroupWhateverTheLimitOfTheWal) {
  pair.wal_always = true;
  pair.configure = [](pair::Config& config) { config.slow_wal = 2s; };
  pair.configure_sctp = [](sctp::Config& config) {
    sctp::PeerGroup& group = config.listeners.front().group;
    group.rto_initial = group.rto_min = group.rto_max = 120ms;
    group.association_max_retransmissions = 5;
  };
  Form();
  EXPECT_TRUE(IsProtectedAfterAHangOf(300ms));
  EXPECT_FALSE(IsProtectedAfterAHangOf(450ms));
}

}  // namespace
}  // namespace hitless::node
