#include "log/recovery.h"

#include <gtest/gtest.h>

#include <random>

#include "small_pair.h"

namespace hitless::node {
namespace {

struct Silence : EventLog {
  void Write(Severity, std::string_view, std::string_view) override {}
};

Recovery::Found Recover(const fuzz::SmallPair::Wal& wal) {
  Silence log;
  Recovery recovery(log);
  for (const auto& [segment, bytes] : wal) recovery.Read(segment, bytes);
  return std::move(recovery.Finish().back());
}

void SendWhole(fuzz::SmallPair& pair, uint32_t tag, uint32_t tsn, size_t size = 4) {
  pair.FromPeer(Side::kA, tag, fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, size));
}

TEST(WalOfALaterVersion, IsNotBlamedOnTheDisk) {
  struct : EventLog {
    void Write(Severity, std::string_view, std::string_view message) override { said += message; }
    std::string said;
  } log;
  Bytes facts, segment;
  AppendRecord(facts, FormatRaised{FormatLevel{static_cast<uint8_t>(kLatestFormat) + 1}});
  replication::AppendEntry(segment, 1, replication::SegmentHeader{});
  replication::AppendEntry(segment, 1, replication::WalBatch{.position = {1}, .facts = facts});
  Recovery recovery(log);
  recovery.Read(1, segment);
  recovery.Finish();
  EXPECT_NE(log.said.find("A later version may have written it"), std::string::npos) << log.said;
  EXPECT_EQ(log.said.find("disk"), std::string::npos) << log.said;
}

// A lone primary that holds more than one turn can restate, and whose disk fails one write.
class FailedWrite : public ::testing::Test {
 protected:
  FailedWrite() {
    constexpr uint32_t kHeld = 1500;
    pair.Start(Side::kA);
    pair.RunFor(2s);
    tag = pair.Open(Side::kA).value();
    for (uint32_t tsn = 1; tsn <= kHeld; ++tsn) SendWhole(pair, tag, tsn, 1000);
    pair.RunFor(1s);
    pair.disk_full = true;
    SendWhole(pair, tag, kHeld + 1);
    pair.RunFor(100ms);
    pair.disk_full = false;
    sacks = pair.sacks;
    while (pair.node(Side::kA).status().wal == WalState::kFailed) pair.RunFor(1ms);
  }

  WalState state() const { return pair.node(Side::kA).status().wal; }

  fuzz::SmallPair pair;
  uint32_t tag = 0;
  size_t sacks = 0;
};

TEST_F(FailedWrite, NothingIsAcknowledgedUntilTheWalIsWholeAgain) {
  for (; state() == WalState::kFilling; pair.RunFor(1ms)) ASSERT_EQ(pair.sacks, sacks);
  pair.RunFor(50ms);
  EXPECT_GT(pair.sacks, sacks);
}

TEST_F(FailedWrite, CrashDuringTheRetryResumesFromBeforeTheFailure) {
  pair.RunFor(1ms);
  ASSERT_EQ(state(), WalState::kFilling);
  for (int crash = 0; crash < 2; ++crash) {
    pair.Kill(Side::kA);
    pair.Start(Side::kA);
    while (pair.node(Side::kA).role() == Role::kJoining) pair.RunFor(1ms);
    ASSERT_EQ(pair.node(Side::kA).role(), Role::kPrimary);
    ASSERT_EQ(pair.node(Side::kA).status().associations, 1);
  }
}

// The last batch has nothing after it to vouch for it, and a prepared segment ends in zeros.
TEST(FlippedBit, AnywhereInARealWalIsNeverTakenForItsEnd) {
  fuzz::SmallPair pair;
  pair.wal_always = true;
  pair.Form();
  pair.Converse(Side::kA);
  for (const size_t zeros : {0, 64}) {
    fuzz::SmallPair::Wal wal = pair.wal(Side::kA);
    Bytes& last = wal.rbegin()->second;
    last.resize(last.size() + zeros);
    const auto end = Recover(wal).remains.reach;
    for (auto& [segment, bytes] : wal) {
      for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
        bytes[bit / 8] ^= 1 << bit % 8;
        Silence log;
        Recovery recovery(log);
        for (const auto& [number, read] : wal) recovery.Read(number, read);
        for (const Recovery::Found& found : recovery.Finish())
          ASSERT_TRUE(!found.remains.sound || found.remains.reach == end) << segment << ", bit " << bit;
        bytes[bit / 8] ^= 1 << bit % 8;
      }
    }
  }
}

TEST(WalOfAnEndedLineage, StaysBesideTheNextOnesUntilItsSpoolIsSafe) {
  fuzz::SmallPair pair;
  pair.Start(Side::kA);
  pair.RunFor(2s);
  const uint32_t tag = pair.Open(Side::kA).value();
  for (uint32_t tsn = 1; tsn <= 3; ++tsn) {
    SendWhole(pair, tag, tsn);
    pair.RunFor(600ms);
  }
  pair.Kill(Side::kA);
  Bytes& segment = pair.wal(Side::kA).rbegin()->second;
  segment.resize(segment.size() / 2);  // short of what was revealed
  pair.Start(Side::kA);
  pair.RunFor(2s);
  ASSERT_EQ(pair.node(Side::kA).status().reading.record->reason, pair::Reason::kColdStart);

  Silence log;
  Recovery recovery(log);
  for (const auto& [number, bytes] : pair.wal(Side::kA)) recovery.Read(number, bytes);
  const std::vector<Recovery::Found> found = recovery.Finish();
  ASSERT_EQ(found.size(), 2u);
  EXPECT_NE(found[0].remains.lineage, found[1].remains.lineage);
  EXPECT_TRUE(!found[0].remains.sound && found[1].remains.sound);
}

// The paused standby still has the message that the WAL has forgotten.
TEST(WalThatWasPutBack, LosesNoMessageThatTheStandbyHas) {
  for (const Duration pause : {1s, 10s}) {
    fuzz::SmallPair pair;
    pair.wal_always = pair.writes_spools = pair.disk_full = true;
    pair.sound_disk = Side::kA;
    pair.Form();
    const uint32_t tag = pair.Open(Side::kA).value();
    pair.RunFor(1500ms);
    const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
    const size_t sacks = pair.sacks;
    for (int i = 0; i < 2; ++i) SendWhole(pair, tag, 1);
    while (pair.sacks == sacks) pair.RunFor(1ms);

    pair.paused = Side::kB;
    pair.PowerOff(Side::kA);
    pair.wal(Side::kA) = earlier;
    pair.Start(Side::kA);
    pair.RunFor(pause);
    pair.paused.reset();
    pair.RunFor(5s);
    if (pause == 1s) {
      EXPECT_EQ(pair.arbiter().record->reason, pair::Reason::kTakeover);
      EXPECT_GT(pair.node(Side::kB).store().inbound_bytes(), 0u);
    } else {
      EXPECT_EQ(pair.spooled_messages, 1u);
    }
  }
}

// Either disk full or slow, new ids, switchovers and torn writes, before both processes die.
TEST(HonestWal, IsResumedWhateverCameBefore) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    std::mt19937 dice(seed);
    fuzz::SmallPair pair;
    pair.wal_always = pair.writes_spools = true;
    pair.on_event = [&](std::string_view event) { EXPECT_NE(event, "wal_rolled_back") << "seed " << seed; };
    pair.Form();
    const uint32_t tag = pair.Open(Side::kA).value();
    uint32_t tsn = 0;
    const auto primary = [&] { return pair.node(Side::kB).role() == Role::kPrimary ? Side::kB : Side::kA; };
    const auto talk = [&](Duration pause) {
      pair.FromPeer(primary(), tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
      pair.RunFor(pause);
    };
    for (int round = 0; round < 3; ++round) {
      for (int step = 0; step < 6; ++step) {
        pair.sound_disk = seed % 4 == 0 ? Other(primary()) : primary();
        pair.disk_full = dice() % 4 == 0 || (seed % 2 == 1 && step >= 3);
        pair.sync_takes = std::array<Duration, 4>{0ms, 0ms, 5ms, 400ms}[dice() % 4];
        pair.arbiter_away = dice() % 3 == 0;
        if (dice() % 6 == 0) pair.Switchover(primary());
        for (int message = 0; message < 3; ++message) talk(std::array<Duration, 3>{2ms, 50ms, 900ms}[dice() % 3]);
      }
      const Side victim = primary();
      pair.disk_stalls = victim;
      talk(3ms);
      for (const Side side : kSides) pair.Kill(side);
      if (!pair.wal(victim).empty() && dice() % 2 == 0) pair.wal(victim).rbegin()->second.push_back(0x20);
      pair.disk_stalls.reset();
      pair.disk_full = pair.arbiter_away = false;
      pair.sync_takes = 0s;
      for (const Side side : kSides) pair.Start(side);
      pair.RunFor(200ms);
      ASSERT_EQ(pair.arbiter().record->reason, pair::Reason::kResumed) << "seed " << seed;
      ASSERT_EQ(pair.node(primary()).Describe({}, 1).size(), 1u) << "seed " << seed;
      pair.RunFor(3s);
    }
  }
}

// The second send waits behind the first as the association ends. Its peer does not hear of that.
TEST(WalThatWasPutBackAtOnce, RevivesNoSendThatWasCalledNeverSent) {
  fuzz::SmallPair pair;
  pair.Start(Side::kA);
  pair.RunFor(3s);
  pair.Open(Side::kA).value();
  pair.Bid(Side::kA, {1}, kMiB);
  pair.RunFor(100ms);
  const AssociationId id = pair.node(Side::kA).Describe({}, 1).at(0).id;
  const Bytes payload(20'000);
  for (const uint64_t number : {1, 2}) pair.FromApplication(Side::kA, mailbox::frame::Send{{number}, {id, 0, payload}});
  pair.RunFor(1500ms);
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
  pair.Give(Side::kA, sctp::Directive::kReset, {.address = pair.peer});
  for (int turns = 0; turns < 1000 && pair.never_sent == 0; ++turns) pair.RunFor(1ms);
  ASSERT_GT(pair.never_sent, 0u);

  pair.PowerOff(Side::kA);
  pair.wal(Side::kA) = earlier;
  pair.Start(Side::kA);
  pair.RunFor(3s);
  ASSERT_EQ(pair.node(Side::kA).role(), Role::kPrimary);
  EXPECT_TRUE(pair.node(Side::kA).Describe({}, 1).empty());
}

class SendBehindABacklog : public ::testing::Test {
 protected:
  void Queue(bool single = false) {
    pair.configure = [=](pair::Config& config) { config.single = single; };
    pair.Start(Side::kA);
    if (!single) pair.Start(Side::kB);
    pair.RunFor(1s);
    tag = pair.Open(Side::kA).value();
    pair.Bid(Side::kA, {1}, kMiB);
    pair.RunFor(100ms);
    const AssociationId id = pair.node(Side::kA).Describe({}, 1).at(0).id;
    const Bytes payload(20'000);
    for (const uint64_t number : {1, 2})
      pair.FromApplication(Side::kA, mailbox::frame::Send{{number}, {id, 0, payload}});
    pair.RunFor(100ms);
  }
  bool IsCalledNeverSentAfterAReset() {
    pair.Give(Side::kA, sctp::Directive::kReset, {.address = pair.peer});
    pair.RunFor(100ms);
    EXPECT_EQ(pair.node(Side::kA).status().associations, 0);
    return pair.never_sent > 0;
  }

  fuzz::SmallPair pair;
  uint32_t tag = 0;
};

TEST_F(SendBehindABacklog, IsCalledNeverSentIfThereIsNoWal) {
  Queue();
  EXPECT_TRUE(IsCalledNeverSentAfterAReset());
}

TEST_F(SendBehindABacklog, IsCalledNeverSentByDefault) {
  pair.wal_always = true;
  Queue();
  EXPECT_TRUE(IsCalledNeverSentAfterAReset());
}

// The parameters are whose disk is late for the end, and whether the primary dies before it could tell of it.
class SendThatWasCalledNeverSent : public SendBehindABacklog,
                                   public testing::WithParamInterface<std::tuple<Side, bool>> {};

INSTANTIATE_TEST_SUITE_P(Late, SendThatWasCalledNeverSent,
                         testing::Combine(testing::ValuesIn(kSides), testing::Bool()));

TEST_P(SendThatWasCalledNeverSent, IsRevivedByNoWalThatIsPutBack) {
  const auto [late, takes_over] = GetParam();
  pair.wal_always = true;
  Queue();
  pair.RunFor(1500ms);
  const fuzz::SmallPair::Wal earlier = pair.wal(Other(late));
  pair.disk_stalls = late;
  pair.Give(Side::kA, sctp::Directive::kReset, {.address = pair.peer});
  if (takes_over) {
    pair.RunFor(16ms);
    pair.Kill(Side::kA);
    if (late == Side::kB) pair.disk_stalls.reset();
    while (pair.node(Side::kB).role() != Role::kPrimary) pair.RunFor(1ms);
    pair.Bid(Side::kB, {1}, kMiB);
  }
  for (int turns = 0; turns < 30 && pair.never_sent == 0; ++turns) pair.RunFor(1ms);
  ASSERT_GT(pair.never_sent, 0u);

  for (const Side side : kSides) pair.PowerOff(side);
  pair.disk_stalls.reset();
  pair.wal(Other(late)) = earlier;
  for (const Side side : kSides) pair.Start(side);
  pair.RunFor(1s);
  for (const Side side : kSides) EXPECT_TRUE(pair.node(side).Describe({}, 1).empty());
}

TEST_F(SendBehindABacklog, IsCalledNeverSentIfThePeerHasAborted) {
  pair.wal_always = true;
  Queue();
  pair.FromPeer(Side::kA, tag, {.type = sim::ChunkType::kAbort});
  pair.RunFor(100ms);
  EXPECT_EQ(pair.never_sent, 1u);
}

TEST_F(SendBehindABacklog, IsCalledNeverSentThoughOnlyOneDiskWorksAndTheArbiterIsAway) {
  pair.wal_always = true;
  Queue();
  pair.sound_disk = Side::kB;
  pair.arbiter_away = true;
  pair.RunFor(3s);
  pair.disk_full = true;
  SendWhole(pair, tag, 1);
  pair.RunFor(100ms);
  ASSERT_EQ(pair.node(Side::kA).status().wal, WalState::kFailed);
  EXPECT_TRUE(IsCalledNeverSentAfterAReset());
}

TEST_F(SendBehindABacklog, IsCalledNeverSentByALonePrimaryWithoutItsArbiter) {
  pair.wal_always = true;
  Queue();
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  pair.arbiter_away = true;
  pair.RunFor(2s);
  EXPECT_TRUE(IsCalledNeverSentAfterAReset());
}

TEST_F(SendBehindABacklog, ThatWasCalledNeverSentIsNotSentFromALogThatLacksTheEnd) {
  pair.wal_always = true;
  Queue();
  pair.arbiter_away = true;
  pair.RunFor(3s);
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
  pair.disk_stalls = Side::kB;
  ASSERT_TRUE(IsCalledNeverSentAfterAReset());
  for (const Side side : kSides) pair.Kill(side);
  pair.disk_stalls.reset();
  pair.arbiter_away = false;
  pair.wal(Side::kA) = earlier;
  for (const Side side : kSides) pair.Start(side);
  pair.RunFor(5s);
  EXPECT_EQ(pair.arbiter().record->reason, pair::Reason::kColdStart);
  for (const Side side : kSides) EXPECT_TRUE(pair.node(side).Describe({}, 1).empty());
}

TEST_F(SendBehindABacklog, IsCalledNeverSentByASingleGateway) {
  pair.wal_always = true;
  Queue(/*single=*/true);
  EXPECT_TRUE(IsCalledNeverSentAfterAReset());
}

// The shelf calls a read error damage after so many inspections. Until then, no spool of that lineage can be read.
TEST(Leftover, IsInspectedThoughNothingIsOnOffer) {
  fuzz::SmallPair pair;
  pair.Form();
  const size_t before = pair.inspections;
  pair.RunFor(3s);
  ASSERT_EQ(pair.inspections, before);
  pair.OnSpoolReport(Side::kA, {.has_files = true});
  pair.RunFor(3s);
  EXPECT_GT(pair.inspections, before);
}

}  // namespace
}  // namespace hitless::node
