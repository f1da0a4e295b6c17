// While the WAL is still filling, whatever is SACKed must be in it, or in the copy that the mate has.
#include <gtest/gtest.h>

#include <set>

#include "log/recovery.h"
#include "small_pair.h"

namespace hitless::node {
namespace {

class SecondCopy : public ::testing::Test, EventLog {
 protected:
  explicit SecondCopy(bool wal_always = false) {
    pair.wal_always = wal_always;
    pair.configure_sctp = [](sctp::Config& config) {
      config.listeners.push_back({.port = kOtherPort, .application = "other"});
    };
    pair.Form();
    tag = pair.Open(Side::kA).value();
    Send(Side::kA, 1, kBacklog, /*ordered=*/false);
    pair.RunFor(1s);
  }

  // Ordered ones all wait behind the stream's first.
  void Send(Side side, uint32_t first, uint32_t count, bool ordered) {
    for (uint32_t tsn = first; tsn < first + count; ++tsn) {
      const Bytes value = sim::Writer{}.U32(tsn).U16(0).U16(tsn).U32(0).bytes;
      sim::Chunk chunk = fuzz::DataChunk(tsn, fuzz::kWholeMessage | (ordered ? 0 : sim::kUnordered), 500);
      std::ranges::copy(value, chunk.value.begin());
      pair.FromPeer(side, tag, chunk);
    }
  }

  void RunUntilNextSack() {
    const size_t sacks = pair.sacks;
    for (int turn = 0; turn < 1000 && pair.sacks == sacks; ++turn) pair.RunFor(1ms);
    EXPECT_GT(pair.sacks, sacks);
  }

  // The TSNs in that machine's WAL, at the moment when the next SACK reaches the peer.
  std::set<uint32_t> InWalAtNextSack(Side side) {
    RunUntilNextSack();
    EXPECT_EQ(pair.node(side).status().wal, WalState::kFilling);
    return InWal(side);
  }

  std::set<uint32_t> InWal(Side side, const std::string& application = "echo") {
    Recovery recovery(*this);
    for (const auto& [segment, bytes] : pair.wal(side)) recovery.Read(segment, bytes);
    const std::vector<Recovery::Found> found = recovery.Finish();
    return found.empty() ? std::set<uint32_t>{} : TsnsIn(*found.front().replica, application);
  }

  static std::set<uint32_t> TsnsIn(const Replica& copy, const std::string& application = "echo") {
    if (!copy.mailboxes.Find(application)) return {};
    const spool::Extract extract({nullptr, &copy.mailboxes, &copy.associations}, application);
    std::set<uint32_t> tsns;
    for (uint32_t block = 1; block <= extract.blocks(); ++block) {
      for (const auto& message : extract.Block(block).messages) tsns.insert(sctp::Wrap(message.tsns.first).value);
    }
    return tsns;
  }

  static constexpr uint16_t kOtherPort = 3868;
  static constexpr uint32_t kBacklog = 2000;
  fuzz::SmallPair pair;
  uint32_t tag = 0;

 private:
  void Write(Severity, std::string_view, std::string_view) override {}
};

TEST_F(SecondCopy, WalHasWhatADroppedStandbyNeverConfirmedBeforeThatIsSacked) {
  constexpr uint32_t kEach = 400;
  pair.on_link = [](Bytes& bytes) { bytes.clear(); };
  Send(Side::kA, kBacklog + 1, kEach, /*ordered=*/false);
  Send(Side::kA, kBacklog + kEach + 1, kEach, /*ordered=*/true);
  const std::set<uint32_t> in_wal = InWalAtNextSack(Side::kA);
  EXPECT_EQ(std::distance(in_wal.upper_bound(kBacklog), in_wal.end()), 2 * kEach);
}

TEST_F(SecondCopy, WalHasWhatANewPrimaryReplaysBeforeThatIsSacked) {
  constexpr uint32_t kReplayed = 100;
  pair.Kill(Side::kA);
  Send(Side::kB, kBacklog + 1, kReplayed, /*ordered=*/true);
  const std::set<uint32_t> in_wal = InWalAtNextSack(Side::kB);
  EXPECT_EQ(std::distance(in_wal.upper_bound(kBacklog), in_wal.end()), kReplayed);
}

TEST_F(SecondCopy, WalHasWhatCameAfterTheLinkBrokeInASwitchoverBeforeThatIsSacked) {
  constexpr uint32_t kAfterwards = 100;
  bool broken = false;
  pair.on_link = [&](Bytes& bytes) {
    if (broken) return bytes.clear();
    ByteView rest = bytes;
    while (const auto record = TakeRecord(rest)) broken |= record->type == link::HandOver::kType;
    if (broken) AppendRecord(bytes, link::Hello{});  // A standby hangs up on that.
  };
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  while (pair.node(Side::kB).status().role != pair::Role::kPrimary) pair.RunFor(1ms);
  ASSERT_TRUE(broken);
  Send(Side::kB, kBacklog + 1, kAfterwards, /*ordered=*/true);
  const std::set<uint32_t> in_wal = InWalAtNextSack(Side::kB);
  EXPECT_EQ(std::distance(in_wal.upper_bound(kBacklog), in_wal.end()), kAfterwards);
}

TEST_F(SecondCopy, WalHasWhatAPrimaryHandedOverToADeadStandbyBeforeThatIsSacked) {
  constexpr uint32_t kUnconfirmed = 400;
  pair.Kill(Side::kB);
  Send(Side::kA, kBacklog + 1, kUnconfirmed, /*ordered=*/true);
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  while (pair.node(Side::kA).role() != Role::kStandby) pair.RunFor(1ms);
  const std::set<uint32_t> in_wal = InWalAtNextSack(Side::kA);
  EXPECT_EQ(std::distance(in_wal.upper_bound(kBacklog), in_wal.end()), kUnconfirmed);
}

TEST_F(SecondCopy, ResumedWalStaysUntilItsSuccessorIsWhole) {
  pair.Kill(Side::kB);
  pair.RunFor(2s);
  pair.Kill(Side::kA);
  const uint64_t resumed = pair.wal(Side::kA).rbegin()->first;
  pair.Start(Side::kA);
  int turns_filling = 0;
  for (; pair.node(Side::kA).status().wal != WalState::kComplete; pair.RunFor(1ms)) {
    turns_filling += pair.node(Side::kA).status().wal == WalState::kFilling;
    ASSERT_TRUE(pair.wal(Side::kA).contains(resumed));
  }
  EXPECT_GT(turns_filling, 2);
}

TEST_F(SecondCopy, DeposedPrimaryKeepsItsCopyWhileItCatchesUp) {
  pair.paused = Side::kA;
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  pair.on_link = [](Bytes& bytes) { bytes.clear(); };
  pair.paused.reset();
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kA).role(), Role::kCatchingUp);
  EXPECT_GE(pair.node(Side::kA).status().kept_bytes, kBacklog * 500);
}

TEST_F(SecondCopy, OutlastsACatchUpThatNeverEndsAndThenGoesToTheSpool) {
  pair.Kill(Side::kB);
  pair.RunFor(2s);  // A's WAL is complete.
  const fuzz::SmallPair::Wal wal = pair.wal(Side::kA);
  pair.Start(Side::kB);
  pair.RunFor(2s);
  pair.Kill(Side::kA);
  pair.RunFor(1s);
  pair.wal(Side::kA) = wal;
  pair.on_link = [](Bytes& bytes) { bytes.clear(); };
  pair.Start(Side::kA);
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kA).role(), Role::kCatchingUp);
  EXPECT_GE(pair.node(Side::kA).status().kept_bytes, kBacklog * 500);
  EXPECT_EQ(pair.wal(Side::kA), wal);

  pair.Kill(Side::kB);
  pair.RunFor(2 * pair::Config().cold_start_after);
  EXPECT_GE(pair.spooled_bytes, kBacklog * 500);
  EXPECT_TRUE(pair.wal(Side::kA).contains(wal.rbegin()->first)) << "until the spool is safe";
}

// The deposed primary's copy is the only second one, as its successor's disk takes nothing.
class Returning : public SecondCopy {
 protected:
  Returning() {
    pair.disk_stalls = Side::kB;
    pair.paused = Side::kA;
    pair.RunFor(1s);
    pair.paused.reset();
  }

  // The first takes all the payloads from the old copy, and lacks only the snapshot's end. The others get one fact.
  void AbandonCatchUps(int count) {
    int abandoned = 0;
    Bytes header;  // A batch is sent in two pieces.
    pair.on_link = [&](Bytes& bytes) {
      bytes.insert(bytes.begin(), header.begin(), header.end());
      header.clear();
      ByteView rest = bytes;
      const auto record = TakeRecord(rest);
      if (!record) return header.swap(bytes);
      auto batch = DecodeRecordAs<link::Facts>(*record);
      if (!batch) return;
      ByteView end = batch->facts;
      for (ByteView next = end; !next.empty() && TakeRecord(next).value().type != SnapshotEnded::kType;) end = next;
      if (end.empty() && abandoned == 0) return;
      Bytes changed;
      ByteView later_facts = batch->facts;
      TakeRecord(later_facts);
      batch->facts = batch->facts.first(batch->facts.size() - (abandoned == 0 ? end.size() : later_facts.size()));
      AppendRecord(changed, *batch);
      AppendRecord(changed, link::Dismissal{});
      bytes = changed;
      abandoned += abandoned == 0 || batch->position.value == 1;
    };
    for (int turn = 0; abandoned < count && turn < 10'000; ++turn) pair.RunFor(1ms);
    ASSERT_EQ(abandoned, count);
    pair.on_link = [](Bytes& bytes) { bytes.clear(); };
    pair.RunFor(100ms);
  }
};

TEST_F(Returning, CopyThatFindsNoRoomGoesToTheSpoolWhileThePrimarysWalIsNotWhole) {
  AbandonCatchUps(40);
  EXPECT_LE(pair.node(Side::kA).copies().size(), 33);
  EXPECT_GE(pair.node(Side::kA).status().kept_bytes + pair.spooled_bytes, kBacklog * 500);
}

// Its new copy may have a commit that nothing else has. Only as the standby is it sure to pass that on.
TEST_F(Returning, OldCopyStaysUntilTheNodeIsAdmitted) {
  while (pair.node(Side::kA).role() != Role::kCatchingUp) pair.RunFor(1ms);
  pair.arbiter_away = true;
  pair.RunFor(1s);
  ASSERT_TRUE(pair.node(Side::kA).copies().front()->whole);
  EXPECT_EQ(pair.node(Side::kA).copies().size(), 2);
  pair.arbiter_away = false;
  pair.RunFor(3s);
  EXPECT_EQ(pair.node(Side::kA).copies().size(), 1);
}

class WalBesideAStandby : public SecondCopy {
 protected:
  WalBesideAStandby() : SecondCopy(/*wal_always=*/true) {}
};

TEST_F(WalBesideAStandby, OutlastsASwitchoverToADeadStandby) {
  const uint64_t whole = pair.wal(Side::kA).rbegin()->first;
  pair.Kill(Side::kB);
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(2s);
  ASSERT_EQ(pair.node(Side::kA).status().reading.record->reason, pair::Reason::kTakeover);
  EXPECT_TRUE(pair.wal(Side::kA).contains(whole));
  EXPECT_EQ(InWal(Side::kA).size(), kBacklog);
}

TEST_F(WalBesideAStandby, RunsOnThroughASwitchoverAndATakeoverWithNoSnapshot) {
  const uint64_t segments = pair.node(Side::kA).counters().wal_segments;
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(100ms);
  Send(Side::kB, kBacklog + 1, 1, /*ordered=*/false);
  pair.RunFor(100ms);
  for (const Side side : kSides) EXPECT_EQ(InWal(side).size(), kBacklog + 1);
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kA).role(), Role::kPrimary);
  EXPECT_EQ(pair.node(Side::kA).counters().wal_segments, segments);
}

// Both machines may lose power at any moment, so whatever the peer has seen SACKed must be on one of the disks.
class OnSomeDisk : public WalBesideAStandby {
 protected:
  static constexpr uint32_t kLast = 400;

  // The standby's disk is slow, so nothing is SACKed for a while.
  void HamperDisks() {
    pair.disk_stalls = Side::kA;
    pair.sound_disk = Side::kB;
    pair.sound_kib_takes = 1ms;
  }
  void SendWhatMissesTheDiskOfA() {
    HamperDisks();
    Send(Side::kA, kBacklog + 1, kLast / 2, /*ordered=*/false);
    Send(Side::kA, kBacklog + kLast / 2 + 1, kLast / 2, /*ordered=*/true);
    pair.RunFor(16ms);
  }
  std::set<uint32_t> InWholeWalAtNextSack(Side side) {
    RunUntilNextSack();
    return InWal(side);
  }
  void RejoinABesideAStalledDisk() {
    pair.disk_stalls = Side::kB;
    pair.Kill(Side::kA);
    pair.Start(Side::kA);
    while (pair.node(Side::kA).role() != Role::kStandby) pair.RunFor(1ms);
    pair.RunFor(50ms);
  }
  void ExpectUntilComplete(Side primary, size_t messages) {
    for (int turn = 0; turn < 1000 && pair.node(primary).status().wal != WalState::kComplete; ++turn) {
      pair.RunFor(1ms);
      std::set<uint32_t> tsns = InWal(Side::kA);
      tsns.merge(InWal(Side::kB));
      ASSERT_EQ(tsns.size(), messages);
    }
    EXPECT_EQ(pair.node(primary).status().wal, WalState::kComplete);
  }
};

TEST_F(OnSomeDisk, IsWhatASuccessorInheritsBeforeThatIsSacked) {
  SendWhatMissesTheDiskOfA();
  pair.Kill(Side::kA);
  const std::set<uint32_t> in_wal = InWholeWalAtNextSack(Side::kB);
  EXPECT_EQ(std::distance(in_wal.upper_bound(kBacklog), in_wal.end()), kLast);
}

TEST_F(OnSomeDisk, IsWhatASuccessorInheritsForEachOfTwoApplications) {
  const uint32_t echos_tag = tag;
  pair.service_port = kOtherPort;
  tag = pair.Open(Side::kA).value();
  Send(Side::kA, 1, kBacklog, /*ordered=*/false);
  pair.RunFor(1s);
  HamperDisks();
  Send(Side::kA, kBacklog + 1, kLast / 2, /*ordered=*/false);
  pair.RunFor(16ms);
  pair.service_port = fuzz::SmallPair::kPort;
  tag = echos_tag;
  SendWhatMissesTheDiskOfA();
  pair.RunFor(16ms);
  ASSERT_EQ(TsnsIn(*pair.node(Side::kB).copies().front()).size(), kBacklog + kLast);
  pair.Kill(Side::kA);
  const std::set<uint32_t> echos = InWholeWalAtNextSack(Side::kB), others = InWal(Side::kB, "other");
  EXPECT_EQ(std::distance(echos.upper_bound(kBacklog), echos.end()), kLast);
  EXPECT_EQ(std::distance(others.upper_bound(kBacklog), others.end()), kLast / 2);
}

TEST_F(OnSomeDisk, IsWhatIsHandedOverBeforeThatIsSacked) {
  SendWhatMissesTheDiskOfA();
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  const std::set<uint32_t> in_wal = InWholeWalAtNextSack(Side::kB);
  EXPECT_EQ(std::distance(in_wal.upper_bound(kBacklog), in_wal.end()), kLast);
}

TEST_F(OnSomeDisk, IsTheBacklogThroughoutASwitchover) {
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  while (pair.node(Side::kB).role() != Role::kPrimary) pair.RunFor(1ms);
  Send(Side::kB, kBacklog + 1, 1, /*ordered=*/false);
  ExpectUntilComplete(Side::kB, kBacklog + 1);
}

TEST_F(OnSomeDisk, IsTheBacklogThoughTheFormerPrimaryRejoinsFasterThanItsSuccessorWrites) {
  RejoinABesideAStalledDisk();
  EXPECT_EQ(InWal(Side::kA).size(), kBacklog);
}

// The application consumes all that was offered, in two commits. Its association's Up is the first delivery.
class UnreplicatedCommit : public SecondCopy {
 protected:
  UnreplicatedCommit() : SecondCopy(/*wal_always=*/true) {
    pair.Attach(Side::kA);
    pair.RunFor(2s);
  }
  void ConsumeAll() {
    pair.FromApplication(Side::kA, mailbox::frame::Consumed{{kBacklog / 2}});
    pair.FromApplication(Side::kA, mailbox::frame::Consumed{{kBacklog + 1}});
  }
  std::set<uint32_t> InMemory(Side side) { return TsnsIn(*pair.node(side).copies().front()); }
};

TEST_F(UnreplicatedCommit, FreesNothingOnThePrimaryThoughItsWalIsCompacted) {
  const uint64_t segment = pair.wal(Side::kA).rbegin()->first;
  pair.on_link = [](Bytes& bytes) { bytes.clear(); };
  ConsumeAll();
  pair.RunFor(50ms);
  ASSERT_GT(pair.wal(Side::kA).rbegin()->first, segment);
  EXPECT_EQ(InMemory(Side::kA).size(), kBacklog);
  EXPECT_EQ(InWal(Side::kA).size(), kBacklog);
}

TEST_F(UnreplicatedCommit, FreesNothingOnTheStandbyWhileTheWalLacksIt) {
  pair.disk_hangs = true;
  ConsumeAll();
  pair.RunFor(16ms);
  ASSERT_EQ(pair.node(Side::kB).copies().front()->mailboxes.PositionOf("echo").committed.value, kBacklog + 1);
  EXPECT_EQ(InMemory(Side::kB).size(), kBacklog);
}

TEST_F(UnreplicatedCommit, IsFreedEverywhereSoonAfterItIsReplicated) {
  ConsumeAll();
  pair.RunFor(200ms);
  for (const Side side : kSides) EXPECT_TRUE(InMemory(side).empty());
  EXPECT_TRUE(InWal(Side::kA).empty());
  EXPECT_EQ(pair.wal(Side::kA).size(), 1u);
}

}  // namespace
}  // namespace hitless::node
