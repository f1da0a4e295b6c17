// The arbiter comes back older, or damaged, under the same identity.
#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

class ForgetfulArbiter : public TwoDisks {
 protected:
  Lineage ColdStartOf(Side side) {
    KillBoth();
    pair.Start(side);
    pair.RunFor(10s);
    EXPECT_EQ(pair.node(side).role(), Role::kPrimary);
    return pair.arbiter().record->lineage;
  }

  // A sleeps, and B takes over and acknowledges seven messages more.
  void GoOnWithoutA() {
    pair.paused = Side::kA;
    pair.carries_heartbeats = [](pair::Network) { return false; };
    pair.RunFor(1s);
    ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
    for (int i = 0; i < 7; ++i)
      pair.FromPeer(Side::kB, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    pair.RunFor(1s);
  }
  // A is alone and sleeps. B makes a cold start, and later restarts together with an empty arbiter.
  void EndLineageOfSleepingA(bool in_empty_store) {
    pair.writes_spools = true;
    pair.PowerOff(Side::kB);
    pair.RunFor(1s);
    pair.paused = Side::kA;
    pair.carries_heartbeats = [](pair::Network) { return false; };
    if (in_empty_store) pair.arbiter() = {.arbiter = 2};
    pair.Start(Side::kB);
    pair.RunFor(10s);
    ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
    pair.PowerOff(Side::kB);
    pair.arbiter() = {.arbiter = 3};
    pair.Start(Side::kB);
    pair.RunFor(200ms);
  }
  void ExpectLineageToEndAsAWakes() {
    pair.paused.reset();
    pair.carries_heartbeats = [](pair::Network) { return true; };
    pair.RunFor(100ms);
    const Node& woken = pair.node(Side::kA);
    EXPECT_FALSE(woken.role() == Role::kPrimary && woken.copies().back()->lineage == earlier.record->lineage);
    pair.RunFor(15s);
    ASSERT_TRUE(pair.arbiter().record);
    EXPECT_NE(pair.arbiter().record->lineage, earlier.record->lineage);
    EXPECT_TRUE(pair.arbiter().record->standby);
    EXPECT_EQ(pair.exact_spools, 0U);
  }

  const pair::Reading earlier = pair.arbiter();
};

TEST_F(ForgetfulArbiter, MakesNoMachineFoundItsLineageAgain) {
  const Lineage forgotten = ColdStartOf(Side::kA);
  pair.arbiter() = earlier;
  EXPECT_GT(ColdStartOf(Side::kA).first_epoch, forgotten.first_epoch);
}

TEST_F(ForgetfulArbiter, MakesNoMachineFoundTheLineageOfItsAbsentMate) {
  pair.writes_spools = true;
  const Lineage forgotten = ColdStartOf(Side::kA);
  tag = pair.Open(Side::kA).value();
  tsn = 0;
  Receive(7);
  pair.RunFor(1s);
  pair.arbiter() = earlier;
  EXPECT_NE(ColdStartOf(Side::kB), forgotten);
  pair.spooled_messages = 0;
  pair.Start(Side::kA);
  pair.RunFor(3s);
  EXPECT_EQ(pair.spooled_messages, 7U);
}

TEST_F(ForgetfulArbiter, HidesNoCopyBehindALineageOfTheSameNumber) {
  pair.writes_spools = true;
  pair.PowerOff(Side::kB);
  pair.RunFor(1s);
  // B's WAL becomes that of a lineage which A has forgotten, and whose number it has drawn again.
  for (auto& [segment, bytes] : pair.wal(Side::kB)) {
    ByteView rest = bytes;
    auto header = std::get<replication::SegmentHeader>(*replication::DecodeEntry(segment, *TakeRecord(rest)));
    ASSERT_TRUE(header.name.lineage.id.is_known());
    ++header.name.lineage.id.low;
    Bytes changed;
    replication::AppendEntry(changed, segment, header);
    std::ranges::copy(changed, bytes.begin());
  }
  pair.Start(Side::kB);
  pair.RunFor(3s);
  EXPECT_EQ(pair.spooled_messages, 2U);
}

TEST_F(ForgetfulArbiter, MakesNoMachineGiveUpALaterCopyForAStalePrimary) {
  GoOnWithoutA();
  pair.PowerOff(Side::kB);
  pair.arbiter() = earlier;
  pair.Start(Side::kB);
  pair.RunFor(200ms);
  ExpectLineageToEndAsAWakes();
  EXPECT_EQ(pair.spooled_messages, 9U + 2U);  // B's copy, and A's
}

TEST_F(ForgetfulArbiter, LetsNoBootingMachineEndTheLineageOfThePrimaryThatIsAhead) {
  pair.PowerOff(Side::kA);
  pair.RunFor(1s);
  pair.Start(Side::kA);
  pair.RunFor(3s);
  ASSERT_EQ(pair.node(Side::kA).role(), Role::kStandby);
  pair.PowerOff(Side::kA);
  pair.RunFor(1s);
  pair.paused = Side::kB;
  pair.arbiter() = earlier;
  pair.Start(Side::kA);
  pair.RunFor(1s);
  pair.paused.reset();
  pair.RunFor(15s);
  EXPECT_EQ(pair.arbiter().record->lineage, earlier.record->lineage) << "the lineage has ended";
}

TEST_F(ForgetfulArbiter, LetsNoStalePrimaryHideALaterSpool) {
  GoOnWithoutA();
  pair.PowerOff(Side::kB);
  pair.wal(Side::kB).clear();
  pair.spools = {{.application = "echo", .lineage = earlier.record->lineage, .epoch = pair.arbiter().record->epoch}};
  pair.arbiter() = earlier;
  pair.Start(Side::kB);
  pair.RunFor(200ms);
  ExpectLineageToEndAsAWakes();
}

TEST_F(ForgetfulArbiter, IsNotGivenTheRecordOfAnEndedLineage) {
  EndLineageOfSleepingA(/*in_empty_store=*/false);
  ExpectLineageToEndAsAWakes();
}

TEST_F(ForgetfulArbiter, LetsNoStalePrimaryRepeatMessagesBeforeItsMateIsBack) {
  EndLineageOfSleepingA(/*in_empty_store=*/false);
  pair.PowerOff(Side::kB);
  pair.paused.reset();
  pair.Bid(Side::kA, {1}, 65536);
  pair.RunFor(5s);
  EXPECT_EQ(pair.attachments, 1U);
  EXPECT_EQ(pair.messages_delivered, 0U);
  pair.carries_heartbeats = [](pair::Network) { return true; };
  pair.Start(Side::kB);
  pair.RunFor(5s);
  EXPECT_EQ(pair.messages_delivered, 0U);
}

TEST_F(ForgetfulArbiter, ThatConfirmsAStalePrimaryHasItsMessagesFlagged) {
  pair.PowerOff(Side::kB);
  pair.RunFor(2s);
  pair.PauseBoth(20s);
  pair.RunFor(1s);
  pair.Bid(Side::kA, {1}, 65536);
  pair.RunFor(1s);
  EXPECT_EQ(pair.messages_delivered, 2U);
  EXPECT_EQ(pair.maybe_seen.value, 3U);  // The first delivery is the Up.
}

// journal/bug-two-primaries.md
// Fails with: they come again
TEST_F(ForgetfulArbiter, KnownBugThatConfirmsAStalePrimaryRepeatsNothingThatWasSpooled) {
  pair.PowerOff(Side::kB);
  pair.RunFor(2s);
  pair.paused = Side::kA;
  pair.carries_heartbeats = [](pair::Network) { return false; };
  const pair::Reading as_it_left_it = pair.arbiter();
  ASSERT_EQ(SpooledBy(Side::kB), 2U);
  pair.PowerOff(Side::kB);
  pair.arbiter() = as_it_left_it;
  pair.paused.reset();
  pair.RunFor(2s);
  pair.Bid(Side::kA, {1}, 65536);
  pair.RunFor(1s);
  EXPECT_EQ(pair.messages_delivered, 0U) << "they come again";
}

class PrimaryWithoutMateAndArbiter : public TwoDisks {
 protected:
  void LoseBoth() {
    pair.PowerOff(Side::kB);
    pair.RunFor(2s);
    pair.arbiter_away = true;
    pair.RunFor(20s);
  }
  void BringBackArbiter() {
    pair.arbiter_away = false;
    pair.RunFor(2s);
  }
  void SwitchOverToNewMachine() {
    pair.wal(Side::kB).clear();
    pair.Start(Side::kB);
    pair.RunFor(2s);
    ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
    pair.RunFor(1s);
  }
  // One of the first two ordered messages.
  void SendOrdered(Side to, uint16_t sequence) {
    const uint32_t own = tsn + 1 + sequence;
    pair.FromPeer(to, tag,
                  {sim::ChunkType::kData, fuzz::kWholeMessage,
                   sim::Writer{}.U32(own).U16(0).U16(sequence).U32(3).U32(own).bytes});
    pair.RunFor(100ms);
  }
  void ExpectAllFlagged(Side primary, size_t messages) {
    pair.Bid(primary, {1}, 65536);
    pair.RunFor(1s);
    ASSERT_EQ(pair.messages_delivered, messages);
    EXPECT_EQ(pair.maybe_seen, pair.node(primary).copies().back()->mailboxes.PositionOf("echo").last);
  }
};

TEST_F(PrimaryWithoutMateAndArbiter, GoesOnDeliveringToAnApplicationThatHasKeptUp) {
  pair.Bid(Side::kA, {1}, 65536);
  LoseBoth();
  pair.FromApplication(Side::kA, mailbox::frame::Ping{});
  Receive(3);
  pair.RunFor(100ms);
  EXPECT_EQ(pair.messages_delivered, 5U);
}

TEST_F(PrimaryWithoutMateAndArbiter, DeliversWhatItWithheldOnceItsMateFollows) {
  LoseBoth();
  pair.Bid(Side::kA, {1}, 65536);
  pair.RunFor(1s);
  ASSERT_EQ(pair.messages_delivered, 0U);
  pair.wal(Side::kB).clear();
  pair.Start(Side::kB);
  pair.RunFor(1s);
  EXPECT_EQ(pair.messages_delivered, 2U);
}

TEST_F(PrimaryWithoutMateAndArbiter, StillFlagsThemWhenAnotherMachineFollows) {
  LoseBoth();
  pair.wal(Side::kB).clear();
  pair.Start(Side::kB);
  pair.RunFor(1s);
  pair.Bid(Side::kA, {1}, 65536);
  pair.RunFor(1s);
  EXPECT_EQ(pair.maybe_seen.value, 3U);
}

TEST_F(PrimaryWithoutMateAndArbiter, GivesASuccessorWhatItsPredecessorLeftUnconsumed) {
  pair.Bid(Side::kA, {1}, 65536);
  LoseBoth();
  pair.Bid(Side::kA, {uint64_t{1} << 40}, 65536);
  pair.RunFor(500ms);
  pair.FromApplication(Side::kA, mailbox::frame::Ping{});
  pair.RunFor(500ms);
  pair.FromApplication(Side::kA, mailbox::frame::Ping{});
  pair.RunFor(500ms);
  ASSERT_EQ(pair.attachments, 2U);
  EXPECT_EQ(pair.messages_delivered, 4U);
  EXPECT_EQ(pair.maybe_seen.value, 3U);
}

// It gets nothing more on that connection, and its library dials again.
TEST_F(PrimaryWithoutMateAndArbiter, FlagsThemForAnInstanceThatWasAttachedAllAlong) {
  pair.Bid(Side::kA, {1}, /*credit=*/0);
  LoseBoth();
  BringBackArbiter();
  pair.FromApplication(Side::kA, mailbox::frame::Credit{65536});
  pair.RunFor(1s);
  ASSERT_EQ(pair.messages_delivered, 0U) << "they come without a flag";
  ASSERT_EQ(pair.node(Side::kA).status().applications.at(0).connections, 0U);
  ExpectAllFlagged(Side::kA, 2);
}

TEST_F(PrimaryWithoutMateAndArbiter, LeavesThemFlaggedThroughAChangeOfRoles) {
  LoseBoth();
  BringBackArbiter();
  SwitchOverToNewMachine();
  ExpectAllFlagged(Side::kB, 2);
}

TEST_F(PrimaryWithoutMateAndArbiter, GivesANewInstancesFlagsAFormThatAnEarlierMateKeeps) {
  LoseBoth();
  BringBackArbiter();
  ExpectAllFlagged(Side::kA, 2);
  EXPECT_EQ(pair.node(Side::kA).copies().back()->mailboxes.PositionOf("echo").maybe_seen.value, 3U);
}

TEST_F(PrimaryWithoutMateAndArbiter, LeavesThemFlaggedThroughItsOwnRestart) {
  LoseBoth();
  pair.Kill(Side::kA);
  pair.Start(Side::kA);
  BringBackArbiter();
  ExpectAllFlagged(Side::kA, 2);
}

TEST_F(PrimaryWithoutMateAndArbiter, FlagsThemIfItHasWaitedThatLongToResume) {
  pair.PowerOff(Side::kB);
  pair.RunFor(2s);
  pair.arbiter_away = true;
  pair.Kill(Side::kA);
  pair.Start(Side::kA);
  pair.RunFor(20s);
  BringBackArbiter();
  ExpectAllFlagged(Side::kA, 2);
}

TEST_F(PrimaryWithoutMateAndArbiter, FlagsOneThatHasWaitedBehindAGap) {
  SendOrdered(Side::kA, 1);
  LoseBoth();
  BringBackArbiter();
  SendOrdered(Side::kA, 0);
  ExpectAllFlagged(Side::kA, 4);
}

TEST_F(PrimaryWithoutMateAndArbiter, HasItsSuccessorFlagOneThatStillWaitsBehindAGap) {
  SendOrdered(Side::kA, 1);
  LoseBoth();
  BringBackArbiter();
  SwitchOverToNewMachine();
  SendOrdered(Side::kB, 0);
  ExpectAllFlagged(Side::kB, 4);
}

TEST_F(PrimaryWithoutMateAndArbiter, FlagsNothingThatOnlyItHasHad) {
  LoseBoth();
  BringBackArbiter();
  Receive(3);
  pair.Bid(Side::kA, {1}, 65536);
  pair.RunFor(1s);
  EXPECT_EQ(pair.messages_delivered, 5U);
  EXPECT_EQ(pair.maybe_seen.value, 3U);
}

class LonePrimaryThatRestartsInAnOutage : public WalOnDisk {
 protected:
  bool FlagsItsMessages(Duration before_and_after) {
    pair.wal_always = true;
    pair.configure = [](pair::Config& config) { config.cold_start_after = pair::Config().cold_start_after; };
    pair.Form();
    tag = pair.Open(Side::kA).value();
    EXPECT_TRUE(IsSackedWithin(100ms));
    pair.PowerOff(Side::kB);
    pair.RunFor(20s);
    pair.arbiter_away = true;
    pair.RunFor(before_and_after);
    pair.Kill(Side::kA);
    pair.Start(Side::kA);
    pair.RunFor(before_and_after);
    pair.arbiter_away = false;
    pair.RunFor(2s);
    pair.Bid(Side::kA, {1}, 65536);
    pair.RunFor(1s);
    EXPECT_EQ(pair.messages_delivered, 2U);
    return pair.maybe_seen.value == 3;
  }
};

TEST_F(LonePrimaryThatRestartsInAnOutage, FlagsCopiesIfBothProcessesTogetherWereCutOffForLong) {
  EXPECT_TRUE(FlagsItsMessages(8s));
}

TEST_F(LonePrimaryThatRestartsInAnOutage, FlagsNothingIfThatIsShort) { EXPECT_FALSE(FlagsItsMessages(4s)); }

TEST_F(ForgetfulArbiter, IsNotGivenTheRecordOfAnEndedCluster) {
  EndLineageOfSleepingA(/*in_empty_store=*/true);
  ExpectLineageToEndAsAWakes();
}

TEST_F(ForgetfulArbiter, RenamesNoLivingLineageByAFlippedBit) {
  pair.arbiter().record->lineage.cluster_id ^= 1;
  pair.RunFor(5s);
  EXPECT_EQ(pair.arbiter().record->lineage, earlier.record->lineage);
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(1s);
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  EXPECT_EQ(pair.node(Side::kB).copies().front()->lineage, earlier.record->lineage);
}

}  // namespace
}  // namespace hitless::node
