// The commit rule: output waits for both memories, and for one disk that counts.
#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

// The parameters are whose disk is bad, and whether the arbiter is away.
class OneBadDisk : public TwoDisks, public testing::WithParamInterface<std::tuple<Side, bool>> {
 protected:
  OneBadDisk() {
    pair.arbiter_away = std::get<bool>(GetParam());
    pair.RunFor(3s);
    pair.sound_disk = Other(bad);
    pair.on_event = [](std::string_view event) {
      EXPECT_TRUE(event != "log_moved" && event != "unprotected") << event;
    };
  }
  void ExpectPromptSacks(int rounds) {
    for (int round = 0; round < rounds; ++round) ASSERT_TRUE(IsSackedWithin(48ms)) << round;
  }
  const Side bad = std::get<Side>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Either, OneBadDisk, testing::Combine(testing::ValuesIn(kSides), testing::Bool()));

TEST_P(OneBadDisk, ThatHangsHoldsUpNothingAndIsBackWhenItAnswers) {
  pair.disk_hangs = true;
  ExpectPromptSacks(100);
  pair.disk_hangs = false;
  pair.RunFor(100ms);
  EXPECT_EQ(state(bad), WalState::kComplete);
  EXPECT_EQ(pair.node(bad).counters().wal_failures, 0u);
}

TEST_P(OneBadDisk, ThatIsFullHoldsUpNothingAndIsBackWhenItHasRoom) {
  pair.disk_full = true;
  ExpectPromptSacks(100);
  EXPECT_LE(pair.wal(bad).size(), 2u) << "failed tries pile up";
  pair.disk_full = false;
  pair.RunFor(2s);
  EXPECT_EQ(state(bad), WalState::kComplete);
  EXPECT_EQ(pair.wal(bad).size(), 1u);
  KillBoth();
  EXPECT_EQ(MessagesKept(), tsn);
}

TEST_P(OneBadDisk, ThatIsSlowHoldsUpNothing) {
  pair.sync_takes = 1s;
  ExpectPromptSacks(100);
}

TEST_P(OneBadDisk, LeavesEverySackOnTheOtherDisk) {
  pair.disk_stalls = bad;
  ExpectPromptSacks(5);
  KillBoth();
  pair.wal(bad).clear();
  EXPECT_EQ(SpooledBy(Other(bad)), tsn);
}

TEST_P(OneBadDisk, IsPassedOverAfterBothProcessesHaveDied) {
  pair.disk_stalls = bad;
  ExpectPromptSacks(5);
  KillBoth(/*boots=*/false);
  StartBoth(200ms);
  EXPECT_EQ(MessagesResumed(), tsn);
  EXPECT_EQ(pair.node(Other(bad)).role(), Role::kPrimary);
}

TEST_P(OneBadDisk, LosesNothingAfterBothMachinesHaveBooted) {
  pair.disk_stalls = bad;
  ExpectPromptSacks(5);
  KillBoth();
  EXPECT_EQ(MessagesKept(), tsn);
}

TEST_P(OneBadDisk, IsNotResumedAlone) {
  pair.disk_stalls = bad;
  ExpectPromptSacks(5);
  KillBoth();
  EXPECT_EQ(SpooledBy(bad), 2u);
}

// Only the disk that was wiped had the last messages.
TEST_P(OneBadDisk, IsNotResumedBesideAnEmptyOne) {
  pair.disk_stalls = bad;
  ExpectPromptSacks(5);
  KillBoth();
  pair.wal(Other(bad)).clear();
  StartBoth(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
  EXPECT_EQ(pair.spooled_messages, 2u);
}

TEST_P(OneBadDisk, IsNotResumedBesideOneThatWasPutBack) {
  const fuzz::SmallPair::Wal earlier = pair.wal(Other(bad));
  ExpectPromptSacks(3);
  pair.disk_stalls = bad;
  ExpectPromptSacks(3);
  KillBoth();
  pair.wal(Other(bad)) = earlier;
  StartBoth(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
}

TEST_P(OneBadDisk, ThatFallsFarBehindBeginsAnew) {
  pair.Bid(Side::kA, {1}, 64 * kMiB);
  pair.disk_hangs = true;
  for (int turn = 0; turn < 300; ++turn) {
    Receive(40);
    const mailbox::Position position = pair.node(Side::kA).copies().front()->mailboxes.PositionOf("echo");
    pair.FromApplication(Side::kA, mailbox::frame::Consumed{position.offered});
  }
  EXPECT_EQ(state(bad), WalState::kFailed);
  EXPECT_EQ(pair.node(Side::kA).counters().back_pressure, 0s);
  ExpectPromptSacks(1);
  pair.disk_hangs = false;
  pair.RunFor(1s);
  EXPECT_EQ(state(bad), WalState::kComplete);
}

TEST_P(OneBadDisk, MakesRoomForItsNextWalOnceTheOtherIsAhead) {
  Receive(200);
  pair.RunFor(1s);
  pair.disk_size = 0;
  for (const auto& [segment, bytes] : pair.wal(bad)) pair.disk_size += bytes.size();
  ExpectPromptSacks(1);
  ASSERT_EQ(state(bad), WalState::kFailed);
  pair.disk_size += 100 * kKiB;
  pair.RunFor(10s);
  EXPECT_EQ(state(bad), WalState::kComplete);
}

TEST_F(TwoDisks, AreBothAwaitedUnlessOneIsLate) {
  pair.sound_disk = Side::kA;
  pair.sound_sync_takes = 16ms;  // So both reports come in the same turn, or the mate's a turn later.
  for (int round = 0; round < 10; ++round) {
    const size_t before = pair.sacks;
    for (IsSackedWithin(1ms); pair.sacks == before;) pair.RunFor(1ms);
  }
  KillBoth();
  pair.wal(Side::kA).clear();
  EXPECT_EQ(SpooledBy(Side::kB), tsn);
}

TEST_F(TwoDisks, ThatAreBothFullConfirmNothingAndLoseNothing) {
  pair.disk_full = true;
  EXPECT_FALSE(IsSackedWithin(10s));
  KillBoth();
  EXPECT_EQ(MessagesKept(), 2u);
}

TEST_F(TwoDisks, ThatBothHangConfirmNothingUntilEitherAnswers) {
  for (const Side first : kSides) {
    pair.sound_disk.reset();
    pair.disk_hangs = true;
    ASSERT_FALSE(IsSackedWithin(2s));
    pair.sound_disk = first;
    EXPECT_TRUE(IsSackedWithin(100ms));
    pair.disk_hangs = false;
    pair.RunFor(1s);
  }
}

TEST_F(TwoDisks, ThatAreBothSlowConfirmWhatTheFasterHasAndKeepTheStandby) {
  pair.sound_disk = Side::kB;
  pair.sound_sync_takes = 64ms;
  pair.sync_takes = 1s;
  pair.on_event = [](std::string_view event) { EXPECT_TRUE(event != "log_moved" && event != "unprotected") << event; };
  for (int round = 0; round < 50; ++round) {
    ASSERT_FALSE(IsSackedWithin(64ms)) << round;
    const size_t before = pair.sacks;
    pair.RunFor(64ms);
    ASSERT_GT(pair.sacks, before) << round;
  }
}

// After a boot nothing proves that such a log is the latest, so it must be spooled whole instead.
class UnequalDisks : public TwoDisks, public testing::WithParamInterface<bool> {
 protected:
  static bool boots() { return GetParam(); }
  void ExpectSpool(Side side, size_t messages) { EXPECT_EQ(SpooledBy(side), messages); }
};

INSTANTIATE_TEST_SUITE_P(Boots, UnequalDisks, testing::Bool());

TEST_P(UnequalDisks, OfALonePrimaryOnlyItsOwnCountsAndIsResumedAlone) {
  pair.Kill(Side::kB);
  ASSERT_TRUE(IsSackedWithin(1s));
  KillBoth(boots());
  if (boots()) return ExpectSpool(Side::kA, tsn);
  pair.Start(Side::kA);
  pair.RunFor(200ms);
  EXPECT_EQ(MessagesResumed(), tsn);
}

// The record says that the primary was alone. Its disk never did.
TEST_F(TwoDisks, OfAPrimaryThatWasLateAsItLostItsStandbyIsNotResumedAlone) {
  pair.disk_stalls = Side::kA;
  ASSERT_TRUE(IsSackedWithin(100ms));
  pair.Kill(Side::kB);
  ASSERT_FALSE(IsSackedWithin(300ms));
  ASSERT_FALSE(pair.arbiter().record->standby);
  KillBoth();
  pair.arbiter().record->wal.position = 0;  // The mark is up to a second behind.
  EXPECT_EQ(SpooledBy(Side::kA), 2u);
}

// A's log is the longer, but its tail never reached B.
TEST_P(UnequalDisks, OfTwoEpochsTheLaterIsResumed) {
  pair.on_link = [](Bytes& bytes) { bytes.clear(); };
  for (int turn = 0; turn < 10; ++turn) IsSackedWithin(1ms);
  pair.Kill(Side::kA);
  pair.on_link = [](Bytes&) {};
  pair.RunFor(200ms);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  KillBoth(boots());
  if (boots()) return ExpectSpool(Side::kB, 2);
  pair.arbiter().record->wal = {.id = 7};  // So its own WAL is no proof by itself.
  StartBoth();
  EXPECT_EQ(MessagesResumed(), 2u);
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
}

TEST_P(UnequalDisks, AreComparedThoughASuccessorDiesBeforeItsFirstSync) {
  pair.disk_stalls = Side::kB;
  ASSERT_TRUE(IsSackedWithin(100ms));
  pair.Kill(Side::kA);
  pair.RunFor(200ms);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  KillBoth(boots());
  if (boots()) return ExpectSpool(Side::kA, tsn);
  StartBoth();
  EXPECT_EQ(MessagesResumed(), tsn);
}

// It may not take over, for the primary may have gone on alone. The primary's WAL shows that it has not.
TEST_F(TwoDisks, OfAStandbyInFailsafeModeIsComparedWithThatOfARestartedPrimary) {
  pair.arbiter_away = true;
  pair.RunFor(3s);
  ASSERT_TRUE(pair.node(Side::kB).status().failsafe);
  pair.disk_stalls = Side::kA;
  ASSERT_TRUE(IsSackedWithin(100ms));
  pair.Kill(Side::kA);
  pair.disk_stalls.reset();
  pair.arbiter_away = false;
  pair.Start(Side::kA);
  pair.RunFor(1s);
  EXPECT_EQ(MessagesResumed(), tsn);
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
}

TEST_F(TwoDisks, AreBothKeptByAStopOfBothMachinesWithoutTheArbiter) {
  pair.arbiter_away = true;
  pair.RunFor(3s);
  pair.Kill(Side::kA);
  pair.Stop(Side::kB);
  pair.RunFor(5s);
  ASSERT_TRUE(pair.node(Side::kB).may_exit());
  KillBoth();
  EXPECT_EQ(MessagesKept(), tsn);
}

// The primary's disk hangs after it has been the only one, and the standby's disk is back.
class SoleWalThatHangs : public TwoDisks {
 protected:
  void Hang() {
    pair.disk_stalls = Side::kA;
    pair.disk_full = false;
    pair.RunFor(2s);
    ASSERT_EQ(state(Side::kB), WalState::kComplete);
  }
};

TEST_F(SoleWalThatHangs, IsPassedOverAndThenNotResumedAlone) {
  MakeSoleBesideStandby();
  Hang();
  ASSERT_TRUE(IsSackedWithin(100ms));
  KillBoth();
  pair.arbiter().record->wal.position = 0;
  EXPECT_EQ(SpooledBy(Side::kA), tsn - 2);
}

TEST_F(SoleWalThatHangs, HoldsUpNothingThoughTheArbiterIsAway) {
  pair.arbiter_away = true;
  pair.RunFor(3s);
  MakeSoleBesideStandby();
  Hang();
  EXPECT_TRUE(IsSackedWithin(100ms));
  KillBoth(/*boots=*/false);
  StartBoth();
  EXPECT_EQ(MessagesResumed(), tsn);
}

// A spool would be sealed without that mate, and so lack what only its disk has.
TEST_F(TwoDisks, OfAMateThatTheRecordDoesNotNameCountsForNothing) {
  pair.PowerOff(Side::kB);
  pair.RunFor(1s);
  pair.without_arbiter = Side::kA;
  pair.Start(Side::kB);
  pair.RunFor(100ms);
  ASSERT_EQ(state(Side::kB), WalState::kComplete);
  ASSERT_FALSE(pair.arbiter().record->standby);
  pair.disk_stalls = Side::kA;
  EXPECT_FALSE(IsSackedWithin(100ms));
  pair.without_arbiter.reset();
  EXPECT_TRUE(IsSackedWithin(3s));
}

// A lone chunk has no output yet, but the primary's note counts it as revealed once its disk has it.
TEST_F(TwoDisks, AdmitNoStandbyThatLacksWhatWasCommittedWithoutOutput) {
  pair.PowerOff(Side::kB);
  pair.RunFor(1s);
  pair.tick = 1ms;
  pair.disk_stalls = Side::kB;
  Bytes acknowledgements;
  pair.on_link = [&](Bytes& bytes) {
    ByteView rest = bytes;
    const auto record = TakeRecord(rest);
    if (record && record->type == link::Acknowledgement::kType) Append(acknowledgements, std::exchange(bytes, {}));
  };
  pair.Start(Side::kB);
  const auto is_whole = [&] { return !acknowledgements.empty() && pair.node(Side::kB).copies().front()->whole; };
  for (int turns = 0; !is_whole(); pair.RunFor(1ms)) ASSERT_LT(++turns, 5000);
  for (int packets = 0; packets < 30; ++packets, pair.RunFor(1ms)) Receive(1, 10);  // Its SACKs are now delayed.
  pair.RunFor(12ms);

  const auto cut = [](Bytes& bytes) { bytes.clear(); };
  pair.on_link = cut;
  const size_t sacks = pair.sacks;
  Receive(1, 10);
  pair.RunFor(4ms);
  ASSERT_EQ(pair.sacks, sacks);

  // They arrive late, with B's next report of its disk.
  pair.paused = Side::kA;
  pair.on_link = [&](Bytes& bytes) { Append(bytes, std::exchange(acknowledgements, {})); };
  pair.disk_stalls.reset();
  pair.RunFor(4ms);
  ASSERT_TRUE(acknowledgements.empty());
  pair.on_link = cut;
  pair.paused.reset();
  for (int turn = 0; turn < 100; ++turn, pair.RunFor(1ms)) ASSERT_FALSE(pair.arbiter().record->standby);
}

// A lone primary holds a backlog, which the standby that joins it must write.
class StandbyThatJoinsABacklog : public TwoDisks {
 protected:
  StandbyThatJoinsABacklog() {
    pair.sound_disk = Side::kB;
    pair.Kill(Side::kB);
    Receive(200);
    pair.RunFor(1s);
  }
  void FillDisk() {
    pair.disk_full = true;
    Receive(10);
    pair.RunFor(1s);
  }
  bool JoinEndsStallWithin(Duration limit) {
    const size_t before = pair.sacks;
    pair.Start(Side::kB);
    for (; limit > 0s && pair.sacks == before; limit -= 8ms) pair.RunFor(8ms);
    return pair.sacks > before;
  }
  size_t SpooledByStandbyOnceBothDie() {
    KillBoth();
    return SpooledBy(Side::kB);
  }
  // The standby's WAL has begun, and takes over a second to fill.
  void JoinAndTakeOver() {
    pair.snapshot_steps_per_turn = 1;
    pair.sound_kib_takes = 1ms;
    pair.Start(Side::kB);
    while (pair.node(Side::kB).role() != Role::kStandby) pair.RunFor(1ms);
    pair.RunFor(24ms);
    pair.Kill(Side::kA);
    while (pair.node(Side::kB).role() != Role::kPrimary) pair.RunFor(1ms);
  }
};

TEST_F(StandbyThatJoinsABacklog, HasItOnItsDiskBeforeAnythingIsSacked) {
  FillDisk();
  pair.sound_kib_takes = 1ms;
  ASSERT_TRUE(JoinEndsStallWithin(600ms));
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

TEST_F(StandbyThatJoinsABacklog, ThatTakesSecondsToWriteLosesNothing) {
  FillDisk();
  pair.sound_kib_takes = 20ms;
  ASSERT_TRUE(JoinEndsStallWithin(6s));
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

TEST_F(StandbyThatJoinsABacklog, BesideALateDiskLosesNothing) {
  pair.disk_stalls = Side::kA;
  ASSERT_FALSE(IsSackedWithin(50ms));
  pair.sound_kib_takes = 1ms;
  ASSERT_TRUE(JoinEndsStallWithin(2s));
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

TEST_F(StandbyThatJoinsABacklog, EndsNoStallWhileItsOwnDiskIsBad) {
  FillDisk();
  pair.disk_stalls = Side::kB;
  EXPECT_FALSE(JoinEndsStallWithin(5s));
  pair.disk_stalls.reset();
  EXPECT_TRUE(IsSackedWithin(200ms));
}

TEST_F(StandbyThatJoinsABacklog, EndsTheStallThoughItIsConfiguredForMemoryAlone) {
  FillDisk();
  pair.wal_always = false;
  ASSERT_TRUE(JoinEndsStallWithin(300ms));
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

TEST_F(StandbyThatJoinsABacklog, AndLeavesMeanwhileHoldsUpNothingOnceThePrimaryHasRoom) {
  FillDisk();
  pair.sound_kib_takes = 20ms;
  ASSERT_FALSE(JoinEndsStallWithin(600ms));
  const size_t before = pair.sacks;
  pair.Kill(Side::kB);
  pair.RunFor(3s);
  ASSERT_EQ(pair.sacks, before);
  pair.disk_full = false;
  EXPECT_TRUE(IsSackedWithin(3s));
}

// A's whole WAL is the only one, and lacks what B has revealed since.
TEST_F(StandbyThatJoinsABacklog, AndTakesOverServesFromAFillingWalThatVetoesThePrimarys) {
  Receive(1500);
  pair.RunFor(1s);
  JoinAndTakeOver();
  const size_t before = pair.sacks;
  for (int i = 0; i < 2; ++i)
    pair.FromPeer(Side::kB, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
  pair.RunFor(700ms);
  ASSERT_GT(pair.sacks, before);
  ASSERT_EQ(state(Side::kB), WalState::kFilling);
  KillBoth();
  StartBoth(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
  EXPECT_GE(pair.spooled_messages, tsn);
}

// The two disks have the whole log between them: journal/second-fault-in-an-outage.md
// Fails with: nobody resumes
TEST_F(StandbyThatJoinsABacklog, KnownBugAndTakesOverIsResumedThoughItsWalWasFilling) {
  Receive(1500);
  pair.RunFor(1s);
  JoinAndTakeOver();
  pair.RunFor(700ms);
  ASSERT_EQ(state(Side::kB), WalState::kFilling);
  KillBoth(/*boots=*/false);
  StartBoth(5s);
  EXPECT_EQ(reason(), pair::Reason::kResumed) << "nobody resumes";
}

// Neither disk has what came just before the standby's WAL began.
TEST_F(StandbyThatJoinsABacklog, AndTakesOverFromALateDiskServesOnlyOnceItsWalIsWhole) {
  Receive(1500);
  pair.RunFor(1s);
  pair.disk_stalls = Side::kA;
  Receive(10);
  JoinAndTakeOver();
  ASSERT_EQ(state(Side::kB), WalState::kFilling);
  const size_t before = pair.sacks;
  for (int turn = 0; turn < 1000 && pair.sacks == before; ++turn) pair.RunFor(1ms);
  ASSERT_GT(pair.sacks, before);
  EXPECT_EQ(state(Side::kB), WalState::kComplete);
}

// The primary's disk is full, and the standby's writes a second's burst in four.
TEST_P(UnequalDisks, SuccessorHasNoQueueOfConfirmedMessagesBeforeItsOwn) {
  pair.sound_disk = Side::kB;
  pair.sound_kib_takes = 4ms;
  pair.disk_full = true;
  uint32_t sacked = 0;
  pair.on_packet = [&](Side, const sim::Packet& packet) {
    for (const sim::Chunk& chunk : packet.chunks) {
      if (chunk.type == sim::ChunkType::kSack) sacked = sim::Reader{chunk.value}.U32();
    }
  };
  for (int turn = 0; turn < 25; ++turn, pair.RunFor(8ms)) Receive(40);
  for (int turn = 0; turn < 2000 && sacked != tsn; ++turn) pair.RunFor(8ms);
  ASSERT_EQ(sacked, tsn);
  pair.Kill(Side::kA);
  for (int i = 0; i < 2; ++i)
    pair.FromPeer(Side::kB, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
  pair.RunFor(1s);
  ASSERT_EQ(sacked, tsn);
  KillBoth(boots());
  if (boots()) return ExpectSpool(Side::kB, tsn);
  pair.Start(Side::kB);
  pair.RunFor(1s);
  EXPECT_EQ(MessagesResumed(), tsn);
}

// Its side, and the level that it states: version 1.0.0 states 0, and 2.0.0 and 2.0.1 state 2.
class MateThatIsTooOld : public WalOnDisk, public testing::WithParamInterface<std::tuple<Side, uint8_t>> {};

INSTANTIATE_TEST_SUITE_P(On, MateThatIsTooOld, testing::Combine(testing::ValuesIn(kSides), testing::Values(0, 2)));

TEST_P(MateThatIsTooOld, IsRefusedWithTheWayToUpgradeAndTheTrafficGoesOn) {
  pair.wal_always = true;
  pair.Start(Side::kA);
  pair.RunFor(3s);
  tag = pair.Open(Side::kA).value();
  pair.on_heartbeat = [](Bytes& bytes) {
    ByteView rest = bytes;
    pair::Heartbeat heartbeat = DecodeRecordAs<pair::Heartbeat>(TakeRecord(rest).value()).value();
    if (heartbeat.node_status.member.side == std::get<Side>(GetParam())) {
      heartbeat.node_status.format = FormatLevel{std::get<uint8_t>(GetParam())};
    }
    bytes.clear();
    AppendRecord(bytes, heartbeat);
  };
  pair.Start(Side::kB);
  pair.RunFor(10s);
  EXPECT_FALSE(pair.arbiter().record->standby);
  EXPECT_EQ(pair.arbiter().record->reason, pair::Reason::kFirstStart);
  EXPECT_EQ(pair.node(Side::kB).status().associations, 0u);
  EXPECT_TRUE(IsSackedWithin(100ms));
  const std::string why = pair.node(Other(std::get<Side>(GetParam()))).status().why_unprotected;
  EXPECT_NE(why.find("nothing before 3.0.0"), std::string::npos);
}

// The parameter is whether version 2 has resumed the lineage, from a WAL that may have lacked something.
class LastPrimarysSpool : public TwoDisks, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Resumed, LastPrimarysSpool, testing::Bool());

TEST_P(LastPrimarysSpool, IsExactUnlessItsStateRestsOnAnUnprovenWal) {
  ASSERT_TRUE(IsSackedWithin(300ms));
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  pair.paused = Side::kA;
  auto& store = const_cast<sctp::Store&>(pair.node(Side::kA).store());
  if (GetParam()) {
    ASSERT_TRUE(store.Apply(sctp::Founded{store.secret(), store.next_id(), /*first_since_wal=*/store.next_id()}));
  }
  pair.Start(Side::kB);
  pair.RunFor(20s);
  ASSERT_EQ(reason(), pair::Reason::kColdStart);
  pair.paused.reset();
  pair.RunFor(1s);
  EXPECT_EQ(pair.exact_spools, GetParam() ? 0u : 1u);
}

class OptionalDisks : public TwoDisks {
 protected:
  OptionalDisks() : TwoDisks(/*optional=*/true) {
    pair.disk_hangs = true;
    EXPECT_TRUE(IsSackedWithin(600ms));
    EXPECT_TRUE(pair.node(Side::kA).status().wal_given_up);
  }
};

TEST_F(OptionalDisks, ThatAreWaivedAreNeverResumed) {
  KillBoth();
  StartBoth(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
}

TEST_F(OptionalDisks, ThatAreWaivedAreNotResumedAfterATakeoverEither) {
  pair.Kill(Side::kA);
  pair.RunFor(300ms);
  ASSERT_EQ(reason(), pair::Reason::kTakeover);
  KillBoth();
  StartBoth(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
}

TEST_F(OptionalDisks, ThatAreWaivedStaySoInTheVerySwapOfATakeover) {
  pair.Kill(Side::kA);
  for (int step = 0; step < 300 && reason() != pair::Reason::kTakeover; ++step) pair.RunFor(1ms);
  ASSERT_EQ(reason(), pair::Reason::kTakeover);
  EXPECT_TRUE(pair.arbiter().record->wal.is_waived());
}

TEST_F(OptionalDisks, ThatAreBackAreResumedAgain) {
  pair.disk_hangs = false;
  pair.RunFor(3s);
  EXPECT_FALSE(pair.node(Side::kA).status().wal_given_up);
  KillBoth(/*boots=*/false);
  StartBoth();
  EXPECT_EQ(MessagesResumed(), tsn);
}

}  // namespace
}  // namespace hitless::node
