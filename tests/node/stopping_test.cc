// A node that is asked to stop leaves only what a serving mate has, or its own disk.
#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

class Stopping : public ::testing::Test {
 protected:
  Stopping() {
    pair.wal_always = false;
    pair.writes_spools = true;
    pair.Form();
    tag = pair.Open(Side::kA).value();
    while (last_tsn < kMessages) Send();
    pair.RunFor(1s);
  }

  void Send() {
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++last_tsn, sim::kUnordered | fuzz::kWholeMessage, kSize));
  }

  bool AwaitExit(Side side, Duration limit = 5s) {
    for (Duration waited{}; waited < limit && !pair.node(side).may_exit(); waited += 8ms) pair.RunFor(8ms);
    return pair.node(side).may_exit();
  }

  // A primary whose standby could still have taken over needs the word of that machine.
  void ExpectToResume(Side side, bool with_mate = false) {
    for (const Side each : kSides) pair.Kill(each);
    pair.arbiter_away = false;
    pair.sync_takes = 0s;
    pair.Start(side);
    if (with_mate) pair.Start(Other(side));
    pair.RunFor(3s);
    EXPECT_EQ(pair.node(side).status().reading.record->reason, pair::Reason::kResumed);
    EXPECT_GE(pair.node(side).status().inbound_bytes, kMessages * kSize);
  }

  static constexpr size_t kMessages = 2000;
  static constexpr size_t kSize = 500;
  fuzz::SmallPair pair;
  uint32_t tag = 0;
  uint32_t last_tsn = 0;
};

// With its mate the machine resumes. Without, it cannot know that the mate has not taken over, and spools all.
class StoppingAndReturning : public Stopping, public ::testing::WithParamInterface<bool> {
 protected:
  void ExpectEveryMessage(Side side) {
    if (GetParam()) return ExpectToResume(side, /*with_mate=*/true);
    for (const Side each : kSides) pair.Kill(each);
    pair.arbiter_away = false;
    pair.sync_takes = 0s;
    pair.spooled_messages = 0;
    pair.Start(side);
    pair.RunFor(15s);
    EXPECT_EQ(pair.node(side).role(), Role::kPrimary);
    EXPECT_EQ(pair.node(side).status().reading.record->reason, pair::Reason::kColdStart);
    EXPECT_EQ(pair.spooled_messages, kMessages);
  }
};

INSTANTIATE_TEST_SUITE_P(, StoppingAndReturning, ::testing::Bool(),
                         [](const auto& each) { return each.param ? "WithItsMate" : "Alone"; });

TEST_F(Stopping, LonePrimaryWhoseWalWasRemovedStaysUntilItHasAnother) {
  pair.Kill(Side::kB);
  pair.RunFor(2s);
  const uint64_t segment = std::exchange(pair.wal(Side::kA), {}).rbegin()->first;
  const_cast<Node&>(pair.node(Side::kA)).OnWalLost(segment);  // NOLINT(*-const-cast): as a host would
  pair.disk_full = true;
  Send();
  pair.RunFor(100ms);
  pair.Stop(Side::kA);
  EXPECT_FALSE(AwaitExit(Side::kA));
  pair.disk_full = false;
  ASSERT_TRUE(AwaitExit(Side::kA));
  ExpectToResume(Side::kA);
}

TEST_F(Stopping, StandbyLeavesAtOnceIfItsPrimaryAnswersWithAWholeWal) {
  for (const Side side : kSides) pair.Kill(side);
  pair.wal_always = true;
  pair.Form();
  pair.RunFor(5s);
  tag = pair.Open(Side::kA).value();
  for (last_tsn = 0; last_tsn < kMessages;) Send();
  pair.RunFor(1s);
  ASSERT_GE(pair.node(Side::kA).status().inbound_bytes, kMessages * kSize);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kStandby);
  pair.Stop(Side::kB);
  EXPECT_TRUE(AwaitExit(Side::kB, 50ms));
  EXPECT_EQ(pair.spooled_bytes, 0);
}

TEST_P(StoppingAndReturning, PrimaryMayDieTheMomentThatItsStandbyHasLeft) {
  pair.Stop(Side::kB);
  ASSERT_TRUE(AwaitExit(Side::kB));
  EXPECT_EQ(pair.spooled_bytes, 0);
  ExpectEveryMessage(Side::kA);
}

TEST_P(StoppingAndReturning, SuccessorMayDieTheMomentThatThePrimaryHasLeft) {
  pair.sync_takes = 30ms;
  pair.Stop(Side::kA);
  ASSERT_TRUE(AwaitExit(Side::kA));
  EXPECT_EQ(pair.spooled_bytes, 0);
  ExpectEveryMessage(Side::kB);
}

TEST_F(Stopping, WalThatTheStandbyHasReliedOnIsNotGivenUp) {
  pair.Stop(Side::kB);
  ASSERT_TRUE(AwaitExit(Side::kB));
  pair.disk_full = true;
  Send();
  pair.RunFor(1s);
  pair.disk_full = false;
  ExpectToResume(Side::kA);
}

TEST_F(Stopping, NeitherNodeCallsThePairProtectedWhileTheStandbyWaits) {
  pair.RunFor(5s);
  ASSERT_TRUE(pair.node(Side::kB).status().is_protected);
  pair.sync_takes = 30ms;
  pair.Stop(Side::kB);
  pair.RunFor(24ms);
  for (const Side side : kSides) EXPECT_FALSE(pair.node(side).status().is_protected);
}

TEST_F(Stopping, StandbySpoolsIfItsPrimarysWalNeverGetsWhole) {
  pair.disk_stalls = Side::kA;
  pair.Stop(Side::kB);
  EXPECT_TRUE(AwaitExit(Side::kB, Departure::kMateWalTimeout + 1s));
  EXPECT_GE(pair.spooled_bytes, kMessages * kSize);
}

TEST_F(Stopping, StandbyThatHasLongWaitedForTheWalStillTakesOver) {
  pair.disk_stalls = Side::kA;
  pair.Stop(Side::kB);
  ASSERT_FALSE(AwaitExit(Side::kB, Departure::kMateWalTimeout / 2));
  pair.Kill(Side::kA);
  ASSERT_TRUE(AwaitExit(Side::kB));
  ExpectToResume(Side::kB);
}

TEST_F(Stopping, WalThatWasWrittenForAStopEndsWhenTheMateIsBack) {
  pair.Stop(Side::kB);
  ASSERT_TRUE(AwaitExit(Side::kB));
  pair.Start(Side::kB);
  pair.RunFor(3s);
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kStandby);
  EXPECT_TRUE(pair.wal(Side::kA).empty());
}

TEST_F(Stopping, StandbyDoesNotRelyOnAPrimaryWhoseDiskFails) {
  pair.disk_full = true;
  pair.RunFor(1min);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kStandby);
  pair.Stop(Side::kB);
  EXPECT_TRUE(AwaitExit(Side::kB));
  EXPECT_GE(pair.spooled_bytes, kMessages * kSize);
}

TEST_F(Stopping, PrimaryHandsOverAndWritesNothing) {
  pair.Stop(Side::kA);
  EXPECT_TRUE(AwaitExit(Side::kA, 400ms));
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  EXPECT_EQ(pair.spooled_bytes, 0);
  EXPECT_TRUE(pair.wal(Side::kA).empty());
}

// For how long the arbiter has been silent at the signal, and for how long it stays so.
class StoppingInASilenceOfTheArbiter : public Stopping,
                                       public ::testing::WithParamInterface<std::pair<Duration, Duration>> {};

TEST_P(StoppingInASilenceOfTheArbiter, PrimaryServesOnAndThenHandsOver) {
  pair.arbiter_away = true;
  pair.RunFor(GetParam().first);
  pair.Stop(Side::kA);
  ASSERT_FALSE(AwaitExit(Side::kA, GetParam().second - 50ms));
  const size_t sacks = pair.sacks;
  Send();
  pair.RunFor(50ms);
  EXPECT_GT(pair.sacks, sacks);
  pair.arbiter_away = false;
  ASSERT_TRUE(AwaitExit(Side::kA));
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  EXPECT_EQ(pair.arbiter().record->reason, pair::Reason::kSwitchover);
}

INSTANTIATE_TEST_SUITE_P(, StoppingInASilenceOfTheArbiter,
                         ::testing::Values(std::pair(0ms, 700ms), std::pair(0ms, 1500ms), std::pair(1500ms, 300ms)));

TEST_F(Stopping, RoleIsNotTakenBackFromASuccessorThatGivesWay) {
  pair.on_heartbeat = [](Bytes& bytes) {
    ByteView rest = bytes;
    pair::Heartbeat heartbeat = DecodeRecordAs<pair::Heartbeat>(TakeRecord(rest).value()).value();
    pair::NodeStatus& said = heartbeat.node_status;
    said.gives_way = said.member.side == Side::kB && said.role == Role::kPrimary;
    bytes.clear();
    AppendRecord(bytes, heartbeat);
  };
  pair.Stop(Side::kA);
  EXPECT_TRUE(AwaitExit(Side::kA));
  EXPECT_EQ(pair.node(Side::kB).status().reading.record->epoch, Epoch{2});
}

TEST_P(StoppingAndReturning, PrimaryWithoutTheArbiterWritesItsWalThoughItHasAStandby) {
  pair.arbiter_away = true;
  pair.RunFor(3s);
  pair.Stop(Side::kA);
  ASSERT_TRUE(AwaitExit(Side::kA));
  ExpectEveryMessage(Side::kA);
}

TEST_P(StoppingAndReturning, BothSaveIfTheyAreStoppedTogetherWithTheArbiter) {
  pair.arbiter_away = true;
  for (const Side side : kSides) pair.Stop(side);
  for (const Side side : kSides) ASSERT_TRUE(AwaitExit(side));
  EXPECT_GE(pair.spooled_bytes, kMessages * kSize);
  ExpectEveryMessage(Side::kA);
}

TEST_F(Stopping, PrimaryThatHandedOverToADeadStandbyTakesTheRoleBack) {
  pair.Kill(Side::kB);
  pair.Stop(Side::kA);
  ASSERT_TRUE(AwaitExit(Side::kA));
  ExpectToResume(Side::kA);
}

TEST_F(Stopping, StandbyDoesNotRelyOnAPrimaryThatHasJustDied) {
  pair.Kill(Side::kA);
  pair.Stop(Side::kB);
  ASSERT_TRUE(AwaitExit(Side::kB));
  ExpectToResume(Side::kB);
}

TEST_F(Stopping, StandbyThatCannotTakeOverSpoolsTheLastCopy) {
  pair.arbiter_away = true;
  pair.RunFor(3s);
  pair.Kill(Side::kA);
  pair.RunFor(1s);
  pair.Stop(Side::kB);
  EXPECT_TRUE(AwaitExit(Side::kB));
  EXPECT_GE(pair.spooled_bytes, kMessages * kSize);
}

TEST_F(Stopping, NodeWhoseSpoolIsOnlyInMemoryStaysAndCallsTheOperator) {
  pair.writes_spools = false;
  pair.arbiter_away = true;
  pair.Kill(Side::kA);
  pair.Stop(Side::kB);
  int alarms = 0;
  pair.on_event = [&](std::string_view event) { alarms += event == "stop_held_up"; };
  EXPECT_FALSE(AwaitExit(Side::kB, 3 * Departure::kAlarmInterval + 10s));
  EXPECT_EQ(alarms, 3);
}

TEST_P(StoppingAndReturning, PrimaryTakesNoInputAndStaysWhileASlowDiskMakesProgress) {
  pair.arbiter_away = true;
  pair.RunFor(3s);
  pair.sync_takes = Departure::kAlarmInterval / 4;
  pair.Stop(Side::kA);
  pair.RunFor(100ms);
  const size_t held = pair.node(Side::kA).status().inbound_bytes;
  Send();
  EXPECT_FALSE(AwaitExit(Side::kA, 2 * Departure::kAlarmInterval));
  EXPECT_EQ(pair.node(Side::kA).status().inbound_bytes, held);
  ASSERT_TRUE(AwaitExit(Side::kA, 20 * Departure::kAlarmInterval));
  ExpectEveryMessage(Side::kA);
}

TEST_F(Stopping, PrimaryWhoseDiskTakesNothingStaysUntilThereIsRoom) {
  pair.disk_full = true;
  pair.Kill(Side::kB);
  pair.Stop(Side::kA);
  ASSERT_FALSE(AwaitExit(Side::kA, 3 * Departure::kAlarmInterval));
  pair.disk_full = false;
  ASSERT_TRUE(AwaitExit(Side::kA, 2 * Departure::kAlarmInterval));
  ExpectToResume(Side::kA);
}

TEST_F(Stopping, PrimaryWhoseDiskTakesNothingHandsAllToAMateThatReturnsLate) {
  pair.disk_full = true;
  pair.sound_disk = Side::kB;
  pair.Kill(Side::kB);
  pair.Stop(Side::kA);
  ASSERT_FALSE(AwaitExit(Side::kA, 3 * Departure::kAlarmInterval));
  pair.Start(Side::kB);
  ASSERT_TRUE(AwaitExit(Side::kA, Departure::kAlarmInterval));
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  EXPECT_GE(pair.node(Side::kB).status().inbound_bytes, kMessages * kSize);
}

TEST_F(Stopping, WalThatFailedAfterItWasWholeHasAllThatWasRevealed) {
  pair.Kill(Side::kB);
  pair.RunFor(2s);
  pair.disk_full = true;
  Send();
  pair.RunFor(100ms);
  pair.Stop(Side::kA);
  ASSERT_TRUE(AwaitExit(Side::kA));
  pair.disk_full = false;
  ExpectToResume(Side::kA);
}

// Its successor may have acknowledged the repeats of what it has taken in.
class StoppingWithUnsavedInput : public ::testing::Test {
 protected:
  StoppingWithUnsavedInput() {
    pair.wal_always = true;
    pair.Form();
    const uint32_t tag = pair.Open(Side::kA).value();
    pair.RunFor(1s);
    pair.arbiter_away = pair.disk_full = true;
    pair.paused = Side::kB;
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(1, sim::kUnordered | fuzz::kWholeMessage, 100));
    pair.Stop(Side::kA);
    pair.RunFor(pair::kSwitchoverTimeout + 200ms);
  }

  fuzz::SmallPair pair;
};

TEST_F(StoppingWithUnsavedInput, PrimaryStaysUntilItsDiskHasThat) {
  EXPECT_FALSE(pair.node(Side::kA).may_exit());
  pair.disk_full = false;
  pair.RunFor(10s);
  EXPECT_TRUE(pair.node(Side::kA).may_exit());
}

TEST_F(StoppingWithUnsavedInput, PrimaryStaysUntilItLearnsThatItHasNoSuccessor) {
  EXPECT_FALSE(pair.node(Side::kA).may_exit());
  pair.paused.reset();
  pair.RunFor(10s);
  EXPECT_TRUE(pair.node(Side::kA).may_exit());
}

TEST_F(Stopping, NodeThatHasOnlyReadItsWalLeavesThatAsItIs) {
  pair.Kill(Side::kB);
  pair.RunFor(2s);
  pair.Kill(Side::kA);
  pair.arbiter_away = true;
  pair.Start(Side::kA);
  pair.Stop(Side::kA);
  ASSERT_TRUE(AwaitExit(Side::kA));
  ExpectToResume(Side::kA);
}

// It is no stop, but the same pair: a lone primary sleeps for long enough to be given up.
class Waking : public Stopping {
 protected:
  Waking() {
    pair.Kill(Side::kB);
    pair.RunFor(2s);
    pair.paused = Side::kA;
    pair.Start(Side::kB);
    pair.RunFor(4s);
    pair.arbiter_away = true;
    pair.Kill(Side::kB);  // with its heartbeats, which would give the news away
    pair.paused.reset();
    pair.on_packet = [this](Side, const sim::Packet&) { ++packets; };
    pair.Greet(Side::kA, "echo");
    Send();
    Send();
  }
  size_t packets = 0;
};

TEST_F(Waking, PrimaryShowsPeersNothingUntilTheArbiterHasTimedOut) {
  pair.RunFor(pair::Config().arbiter_timeout - 20ms);
  EXPECT_EQ(packets, 0);
  pair.RunFor(100ms);
  EXPECT_GT(packets, 0);
}

TEST_F(Waking, PrimaryThatWasSupersededShowsPeersNothingAtAll) {
  pair.arbiter_away = false;
  pair.RunFor(100ms);
  EXPECT_NE(pair.node(Side::kA).status().reading.record->lineage.first_epoch, Epoch{1});
  EXPECT_EQ(pair.node(Side::kA).status().associations, 0);
  EXPECT_EQ(packets, 0);
}

// Its mate may have begun another lineage, and the peer may have an association of that.
TEST(CutOff, LonePrimaryEchoesNoCookieUntilItHearsTheArbiterAgain) {
  fuzz::SmallPair pair;
  pair.dials = {{.addresses = {pair.peer}, .port = 5000, .local_port = 2905, .application = "echo"}};
  uint32_t tag = 0;
  size_t echoes = 0;
  pair.on_packet = [&](Side, const sim::Packet& packet) {
    if (packet.Has(sim::ChunkType::kInit)) tag = sim::Reader(packet.chunks.front().value).U32();
    echoes += packet.Has(sim::ChunkType::kCookieEcho);
  };
  pair.Start(Side::kA);
  pair.RunFor(5s);
  pair.without_arbiter = Side::kA;
  pair.RunFor(pair::Config().knock_timeout());

  sim::Writer init_ack;
  constexpr uint16_t kStateCookie = 7;
  init_ack.U32(1).U32(65536).U16(2).U16(2).U32(1).Tlv(kStateCookie, AsBytes("biscuit"));
  pair.FromPeer(Side::kA, tag, {sim::ChunkType::kInitAck, 0, init_ack.bytes});
  pair.RunFor(1s);
  EXPECT_EQ(echoes, 0);
  pair.without_arbiter.reset();
  pair.RunFor(5s);
  EXPECT_GT(echoes, 0);
}

}  // namespace
}  // namespace hitless::node
