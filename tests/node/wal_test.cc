#include "wal_fixture.h"

namespace hitless::node {
namespace {

// A heartbeat's interval is longer than the disk may take, and the lone primary would go on without a bad disk.
class WalWithRareHeartbeats : public WalOnDisk {
 protected:
  WalWithRareHeartbeats() {
    pair.configure = [](pair::Config& config) {
      config.heartbeat_interval = 100ms;
      config.suspect_after = 300ms;
      config.wal_optional = true;
      config.slow_wal = 80ms;
    };
    pair.Form();
    pair.RunFor(1s);
    tag = pair.Open(Side::kA).value();
    pair.Kill(Side::kB);
    EXPECT_TRUE(IsSackedWithin(10s));
    pair.on_event = [this](std::string_view event) { given_up |= event == "wal_given_up"; };
  }

  bool given_up = false;
};

TEST_F(WalWithRareHeartbeats, IsNotErasedForAPauseOfItsOwnMachine) {
  constexpr Duration kPause = 4s;
  ASSERT_FALSE(pair.wal(Side::kA).empty());
  pair.sync_takes = kPause + 10ms;  // The thread that syncs is paused too.
  IsSackedWithin(1ms);
  pair.sync_takes = 0s;
  pair.PauseBoth(kPause);
  pair.RunFor(50ms);
  EXPECT_FALSE(given_up);
  EXPECT_FALSE(pair.wal(Side::kA).empty());
}

TEST_F(WalWithRareHeartbeats, IsGivenUpWhenTheDiskHangs) {
  pair.disk_hangs = true;
  EXPECT_TRUE(IsSackedWithin(120ms));
  EXPECT_TRUE(given_up);
}

// The standby's acknowledgment is on its way when the host of both machines is frozen.
TEST_F(WalOnDisk, PauseOfBothMachinesWithRareHeartbeatsIsNotBlamedOnTheStandby) {
  pair.configure = [](pair::Config& config) {
    config.heartbeat_interval = 300ms;
    config.suspect_after = 2s;
  };
  pair.Form();
  pair.RunFor(3s);
  tag = pair.Open(Side::kA).value();
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kStandby);
  size_t changes = 0;
  pair.on_event = [&](std::string_view event) { changes += event == "role_changed" || event == "unprotected"; };
  IsSackedWithin(1ms);
  pair.PauseBoth(700ms);
  pair.RunFor(1s);
  EXPECT_EQ(changes, 0u);
}

// A read is under way when the host of both machines is frozen.
TEST_F(WalOnDisk, PauseWithRareHeartbeatsIsNotBlamedOnTheArbiter) {
  pair.configure = [](pair::Config& config) {
    config.heartbeat_interval = 300ms;
    config.suspect_after = 2s;
    config.arbiter_poll = 100ms;
  };
  pair.Form();
  pair.RunFor(3s);
  pair.arbiter_away = true;
  pair.RunFor(110ms);
  ASSERT_TRUE(pair.node(Side::kA).status().arbiter_reachable);
  pair.PauseBoth(700ms);
  pair.RunFor(10ms);
  EXPECT_TRUE(pair.node(Side::kA).status().arbiter_reachable);
}

// Segment numbers only grow, also over restarts. The rated load uses one every few seconds.
TEST_F(WalOnDisk, ConfirmsWhateverNumberItsSegmentsHaveReached) {
  pair.wal(Side::kA)[uint64_t{1} << 48] = {};  // An empty segment, as a standby leaves one.
  pair.Form();
  tag = pair.Open(Side::kA).value();
  pair.RunFor(100ms);
  pair.Kill(Side::kB);
  ASSERT_TRUE(IsSackedWithin(1s));
  pair.Kill(Side::kA);
  pair.Start(Side::kA);
  pair.RunFor(1s);
  EXPECT_TRUE(IsSackedWithin(1s));
}

TEST_F(WalOnDisk, MendsWhenRoomIsMadeALittleAtATime) {
  pair.Form();
  tag = pair.Open(Side::kA).value();
  pair.Kill(Side::kB);
  while (tsn < 200) pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 1000));
  pair.RunFor(1s);
  pair.disk_size = 0;
  for (const auto& [segment, bytes] : pair.wal(Side::kA)) pair.disk_size += bytes.size();
  ASSERT_FALSE(IsSackedWithin(2s));
  for (int step = 0; step < 10; ++step, pair.RunFor(2s)) pair.disk_size += 100 * kKiB;
  EXPECT_TRUE(IsSackedWithin(1s));
}

TEST_F(WalOnDisk, ThatWasNeverWholeMendsWhenRoomIsMadeALittleAtATime) {
  pair.Form();
  tag = pair.Open(Side::kA).value();
  while (tsn < 200) pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 1000));
  pair.RunFor(1s);
  pair.disk_size = 0;
  pair.Kill(Side::kB);
  for (int step = 0; step < 10; ++step, pair.RunFor(2s)) pair.disk_size += 100 * kKiB;
  EXPECT_TRUE(IsSackedWithin(1s));
}

class WalWithLittleRoom : public WalOnDisk, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Single, WalWithLittleRoom, ::testing::Bool());

TEST_P(WalWithLittleRoom, KeepsWithinWhatSpoolsHaveLeft) {
  pair.configure = [](pair::Config& config) { config.single = config.wal_always = GetParam(); };
  pair.wal_slack = 64 * kMiB;
  pair.disk_size = kMiB;
  pair.Start(Side::kA);
  if (!GetParam()) pair.Start(Side::kB);
  pair.RunFor(1s);
  tag = pair.Open(Side::kA).value();
  pair.Kill(Side::kB);
  pair.Bid(Side::kA, {1}, 16 * kMiB);
  pair.RunFor(1s);
  while (tsn < 3000) {
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 1000));
    pair.RunFor(24ms);
    pair.FromApplication(Side::kA, mailbox::frame::Consumed{{tsn}});
  }
  EXPECT_TRUE(IsSackedWithin(1s));
  EXPECT_EQ(pair.node(Side::kA).counters().wal_failures, 0u);
}

// journal/bug-failed-wal-eats-the-room.md
// Fails with: nobody is attached
TEST_F(WalOnDisk, KnownBugLonePrimaryWithAFullDiskAttachesAReader) {
  pair.Form();
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  pair.disk_full = true;
  pair.Bid(Side::kA, {1}, kMiB);
  pair.RunFor(5s);
  EXPECT_EQ(pair.attachments, 1u) << "nobody is attached";
}

TEST_F(WalOnDisk, OfTheLastPrimaryLeavesASpoolWithoutWhatItsLastCommitConsumed) {
  pair.Form();
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  ReceiveTwoMessages();
  CommitOneAndDie();
  SpoolAfterColdStart();
  EXPECT_EQ(pair.spooled_messages, 1u);
}

// The successor is lost with its disk. The parameter is whether it had the last commit.
class WalOfAnEarlierPrimary : public WalOnDisk, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Replicated, WalOfAnEarlierPrimary, testing::Bool());

TEST_P(WalOfAnEarlierPrimary, LeavesASpoolWithEitherItsLastCheckpointOrWhatThatCovers) {
  pair.wal_always = true;
  pair.Form();
  ReceiveTwoMessages();
  if (!GetParam()) pair.on_link = [](Bytes& bytes) { bytes.clear(); };
  mailbox::frame::Commit commit;
  commit.first = {1};
  commit.through = {2};  // The first delivery is the Up.
  commit.checkpoint = Bytes{1};
  pair.FromApplication(Side::kA, commit);
  pair.RunFor(2 * pair.tick);
  pair.Kill(Side::kA);
  pair.on_link = [](Bytes&) {};
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kB).status().reading.record->primary.side, Side::kB);
  ASSERT_EQ(pair.node(Side::kB).copies().front()->mailboxes.PositionOf("echo").committed.value, GetParam() ? 2u : 0u);
  pair.Kill(Side::kB);
  pair.wal(Side::kB).clear();
  SpoolAfterColdStart();
  EXPECT_EQ(pair.spooled_messages, GetParam() ? 1u : 2u);
  EXPECT_EQ(pair.spooled_checkpoint, GetParam() ? Bytes{1} : Bytes{});
}

// Nothing tells a WAL that has lost its last moments from one that has not.
class OldWal : public WalOnDisk {
 protected:
  OldWal() {
    pair.Form();
    pair.Kill(Side::kB);
    pair.RunFor(1s);
    tag = pair.Open(Side::kA).value();
    pair.Bid(Side::kA, {1}, /*credit=*/0);
    EXPECT_TRUE(IsSackedWithin(2s));
    const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
    pair.FromApplication(Side::kA, mailbox::frame::Credit{kMiB});
    pair.RunFor(30ms);
    pair.PowerOff(Side::kA);
    pair.wal(Side::kA) = earlier;
  }
  void EndLineage() {
    pair.Start(Side::kB);
    pair.RunFor(5s);
    ASSERT_EQ(pair.node(Side::kB).status().reading.record->reason, pair::Reason::kColdStart);
  }
};

TEST_F(OldWal, MakesNoExactSpool) {
  EndLineage();
  pair.Start(Side::kA);
  pair.RunFor(1s);
  EXPECT_GT(pair.spooled_bytes, 0u);
  EXPECT_EQ(pair.exact_spools, 0u);
}

class WalBesideItsStandby : public WalOnDisk {
 protected:
  explicit WalBesideItsStandby(bool link_fallback = false) {
    pair.wal_always = true;
    pair.configure = [=](pair::Config& config) { config.link_fallback = link_fallback; };
    pair.Form();
    tag = pair.Open(Side::kA).value();
    pair.RunFor(100ms);
  }
};

// The primary went on alone, so to resume would undo what it has revealed since. A single gateway is side A.
TEST_F(WalBesideItsStandby, OfTheStandbyIsSpooledAndNotResumedByASingleGateway) {
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(3s);
  ASSERT_EQ(pair.node(Side::kA).role(), Role::kStandby);
  pair.sound_disk = Side::kA;
  pair.disk_full = true;
  ASSERT_TRUE(IsSackedWithin(300ms));
  pair.Kill(Side::kA);
  pair.disk_full = false;
  pair.RunFor(10s);
  const size_t before = pair.sacks;
  pair.FromPeer(Side::kB, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
  pair.RunFor(1s);
  ASSERT_GT(pair.sacks, before);
  pair.Kill(Side::kB);
  pair.configure = [](pair::Config& config) { config.single = true; };
  pair.Start(Side::kA);
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kA).role(), Role::kPrimary);
  EXPECT_NE(pair.node(Side::kA).status().reading.record->reason, pair::Reason::kResumed);
  EXPECT_EQ(pair.spooled_messages, 2u);
  EXPECT_EQ(pair.exact_spools, 0u);
}

// Its successor went on alone, and has died too. Before that, its WAL was shared.
class WalOfAFormerPrimary : public WalBesideItsStandby {
 protected:
  void SetUp() override {
    ASSERT_TRUE(IsSackedWithin(300ms));
    before_takeover = pair.arbiter();
    pair.Kill(Side::kA);
    pair.RunFor(10s);
    ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
    const size_t before = pair.sacks;
    pair.FromPeer(Side::kB, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    pair.RunFor(1s);
    ASSERT_GT(pair.sacks, before);
    pair.Kill(Side::kB);
  }
  void ExpectNoResumption(bool single) {
    pair.configure = [=](pair::Config& config) { config.single = single; };
    if (single) pair.configure_sctp = [](sctp::Config& config) { config.addresses[Index(Side::kB)].clear(); };
    pair.Start(Side::kA);
    pair.RunFor(single ? 1s : 20s);
    ASSERT_GE(pair.node(Side::kA).role(), Role::kStandby);  // If both are there, either may begin the next lineage.
    EXPECT_NE(pair.node(Side::kA).status().reading.record->reason, pair::Reason::kResumed);
  }
  pair::Reading before_takeover;
};

TEST_F(WalOfAFormerPrimary, IsNotResumedByASingleGateway) { ExpectNoResumption(/*single=*/true); }

TEST_F(WalOfAFormerPrimary, OfAnEarlierVersionIsNotResumedByASingleGateway) {
  ForgetStamps(/*keeps_homes=*/false);
  ExpectNoResumption(/*single=*/true);
  EXPECT_EQ(pair.spooled_messages, 2u);
}

class WalOfAnEarlierVersion : public WalOnDisk {
 protected:
  WalOfAnEarlierVersion() {
    pair.wal_always = pair.writes_spools = true;
    pair.configure = [](pair::Config& config) { config.single = true; };
    IsResumed();
    ReceiveTwoMessages();
    pair.PowerOff(Side::kA);
  }
  bool IsResumed() {
    pair.Start(Side::kA);
    pair.RunFor(1s);
    return pair.node(Side::kA).status().reading.record->reason == pair::Reason::kResumed;
  }
};

TEST_F(WalOfAnEarlierVersion, IsSpooledWhole) {
  ForgetStamps(/*keeps_homes=*/true);
  EXPECT_FALSE(IsResumed());
  EXPECT_EQ(pair.spooled_messages, 2u);
}

TEST_F(WalOfAnEarlierVersion, ThatDoesNotSayWhoWroteItIsSpooledWhole) {
  ForgetStamps(/*keeps_homes=*/false);
  EXPECT_FALSE(IsResumed());
  EXPECT_EQ(pair.spooled_messages, 2u);
}

// To A it looks as if nobody had taken over. But its WAL is not resumed without the mate's.
TEST_F(WalOfAFormerPrimary, IsNotResumedByAStoreThatWasPutBack) {
  pair.arbiter() = before_takeover;
  ExpectNoResumption(/*single=*/false);
}

TEST_F(WalOfAFormerPrimary, IsNotResumedByAStoreThatWasPutBackThoughTheMateReturnsToo) {
  pair.arbiter() = before_takeover;
  pair.Start(Side::kB);
  ExpectNoResumption(/*single=*/false);
  EXPECT_GE(pair.spooled_messages, 3u);
}

// The arbiter runs on an empty folder for a while. Only A's disk can know afterwards that there was another store.
class WalAfterARestoration : public WalBesideItsStandby {
 protected:
  WalAfterARestoration() {
    EXPECT_TRUE(IsSackedWithin(300ms));
    pair.RunFor(2s);
    former = std::exchange(pair.arbiter(), {.arbiter = 2});
  }
  void AwaitRestoration() {
    while (!pair.arbiter().record) pair.RunFor(1ms);
  }
  pair::Reason RestartPrimary(bool with_mate = false) {
    for (const Side side : kSides) pair.Kill(side);
    pair.Start(Side::kA);
    if (with_mate) pair.Start(Side::kB);
    pair.RunFor(20s);
    return pair.arbiter().record.value().reason;
  }
  pair::Reading former;
};

TEST_F(WalAfterARestoration, IsResumedByTheRestoredRecord) {
  pair.RunFor(2s);
  EXPECT_EQ(RestartPrimary(/*with_mate=*/true), pair::Reason::kResumed);
}

TEST_F(WalAfterARestoration, IsNotResumedByTheFormerStore) {
  pair.RunFor(2s);
  pair.Kill(Side::kA);
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  pair.arbiter() = former;
  pair.Kill(Side::kB);
  pair.Start(Side::kA);
  pair.RunFor(20s);
  EXPECT_NE(pair.arbiter().record->lineage, former.record->lineage);
  EXPECT_EQ(pair.spooled_messages, 2u);
}

// That store cannot show what has happened in the other, whatever the two notes agree on.
TEST_F(WalAfterARestoration, IsNotResumedByTheFormerStoreThoughBothMachinesReturn) {
  pair.RunFor(2s);
  pair.arbiter() = former;
  EXPECT_EQ(RestartPrimary(/*with_mate=*/true), pair::Reason::kColdStart);
  EXPECT_GE(pair.spooled_messages, 2u);
}

TEST_F(WalAfterARestoration, UnderOneIdentityIsNotResumedByTheFormerRecord) {
  pair.arbiter() = {.arbiter = former.arbiter};
  AwaitRestoration();
  pair.RunFor(2s);
  pair.arbiter() = former;
  EXPECT_EQ(RestartPrimary(/*with_mate=*/true), pair::Reason::kColdStart);
  EXPECT_GE(pair.spooled_messages, 2u);
}

// The former store shows no successor to A, though B was one.
TEST_F(WalAfterARestoration, MakesNoExactSpoolIfTheFormerStoreEndsTheLineage) {
  pair.RunFor(2s);
  pair.paused = Side::kA;
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  pair.Kill(Side::kB);
  pair.wal(Side::kB).clear();
  pair.arbiter() = former;
  pair.Start(Side::kB);
  pair.RunFor(5s);
  pair.paused.reset();
  pair.RunFor(1s);
  EXPECT_EQ(pair.spooled_messages, 2u);
  EXPECT_EQ(pair.exact_spools, 0u);
}

TEST_F(WalAfterARestoration, ThatIsSoleAndCannotTellOfItIsNotResumedByTheFormerStore) {
  const pair::Reading reset = std::exchange(pair.arbiter(), former);
  MakeSoleBesideStandby();
  pair.arbiter() = reset;
  for (int step = 0; step < 2000 && !pair.node(Side::kA).status().reading.record->restorations(); ++step) {
    if (pair.arbiter().record) pair.disk_stalls = Side::kA;
    pair.RunFor(1ms);
  }
  pair.RunFor(3s);
  ASSERT_TRUE(pair.arbiter().record.value().standby);
  pair.Kill(Side::kA);
  pair.disk_stalls.reset();
  pair.disk_full = false;
  pair.RunFor(3s);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  pair.arbiter() = former;
  EXPECT_NE(RestartPrimary(), pair::Reason::kResumed);
  EXPECT_EQ(pair.exact_spools, 0U);
}

// The gateway is idle, so the batch that tells of the restoration is the first to meet the fault.
TEST_F(WalAfterARestoration, ThatIsFullStopsNothing) {
  pair.sound_disk = Side::kB;
  pair.disk_full = true;
  AwaitRestoration();
  EXPECT_TRUE(IsSackedWithin(500ms));
}

TEST_F(WalAfterARestoration, ThatIsFullIsNotResumedByTheFormerStore) {
  pair.sound_disk = Side::kB;
  pair.disk_full = true;
  AwaitRestoration();
  for (int step = 0; step < 100 && !pair.arbiter().record->standby; ++step) pair.RunFor(1ms);
  ASSERT_TRUE(pair.arbiter().record->standby);
  pair.disk_full = false;
  pair.arbiter() = former;
  EXPECT_NE(RestartPrimary(), pair::Reason::kResumed);
  EXPECT_EQ(pair.spooled_messages, 2u);
}

TEST_F(WalAfterARestoration, ThatWasFullIsResumedOnceItIsWholeAgain) {
  pair.disk_full = true;
  AwaitRestoration();
  pair.RunFor(24ms);
  pair.Kill(Side::kB);
  pair.disk_full = false;
  pair.RunFor(3s);
  EXPECT_EQ(RestartPrimary(), pair::Reason::kResumed);
}

// Both processes die so many milliseconds after the restoration, and either store is there when they return.
class FullWalAfterARestoration : public WalAfterARestoration,
                                 public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(FullWalAfterARestoration, LosesNothingAndIsNotResumedOnceTheStandbyCouldTakeOver) {
  const auto [after_ms, former_returns] = GetParam();
  pair.sound_disk = Side::kB;
  pair.disk_full = true;
  AwaitRestoration();
  pair.RunFor(after_ms * 1ms);
  const bool admitted = pair.arbiter().record->standby.has_value();
  pair.disk_full = false;
  if (former_returns) pair.arbiter() = former;
  if (RestartPrimary() == pair::Reason::kResumed) {
    EXPECT_FALSE(admitted);
  } else {
    EXPECT_GE(pair.spooled_messages, 2u);
  }
}

INSTANTIATE_TEST_SUITE_P(AtAnyMoment, FullWalAfterARestoration,
                         testing::Combine(testing::Values(0, 1, 2, 3, 4, 6, 8, 12, 24, 100, 600), testing::Bool()));

TEST_F(WalAfterARestoration, ThatHasStoppedALonePrimaryIsErasedOnceTheMatesDiskHasMore) {
  pair.arbiter() = former;
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  pair.sound_disk = Side::kB;
  pair.disk_full = true;
  ASSERT_FALSE(IsSackedWithin(1s));
  former = std::exchange(pair.arbiter(), {.arbiter = 2});
  pair.Start(Side::kB);
  ASSERT_TRUE(IsSackedWithin(3s));
  pair.arbiter() = former;
  EXPECT_NE(RestartPrimary(), pair::Reason::kResumed);
}

TEST_F(WalAfterARestoration, ThatHangsStopsNothing) {
  pair.sound_disk = Side::kB;
  pair.disk_hangs = true;
  AwaitRestoration();
  EXPECT_TRUE(IsSackedWithin(5s));
}

TEST_F(WalAfterARestoration, IsNotCalledProtectedUntilTheStandbyIsNamed) {
  pair.sync_takes = 50ms;
  for (const Side side : kSides) ASSERT_TRUE(pair.node(side).status().is_protected);
  AwaitRestoration();
  for (int step = 0; !pair.arbiter().record->standby; ++step, pair.RunFor(1ms)) {
    ASSERT_LT(step, 100);
    for (const Side side : kSides) ASSERT_FALSE(pair.node(side).status().is_protected);
  }
}

// The standby cannot tell that from a primary that has gone on alone: journal/bug-arbiter-reset-twice.md
// Fails with: former.record->lineage
TEST_F(WalAfterARestoration, KnownBugPrimaryThatDiesBeforeTheAdmissionIsTakenOver) {
  AwaitRestoration();
  pair.Kill(Side::kA);
  pair.RunFor(10s);
  EXPECT_EQ(pair.arbiter().record->lineage, former.record->lineage);
}

// The primary's disk goes bad while the arbiter is away, and that comes back empty. The parameter is `wal.optional`.
class BadDiskBeforeARestoration : public WalOnDisk, public testing::WithParamInterface<bool> {
 protected:
  BadDiskBeforeARestoration() {
    pair.wal_always = true;
    pair.configure = [](pair::Config& config) { config.wal_optional = GetParam(); };
    pair.Form();
    tag = pair.Open(Side::kA).value();
    EXPECT_TRUE(IsSackedWithin(300ms));
    pair.RunFor(2s);
    pair.sound_disk = Side::kB;
  }
  void LoseArbiter() {
    pair.arbiter_away = true;
    pair.RunFor(3s);
  }
  void ResetArbiter() {
    former = std::exchange(pair.arbiter(), {.arbiter = 2});
    pair.arbiter_away = false;
  }
  void ExpectNoStaleResumption(size_t sacks_on_disk) {
    IsSackedWithin(10s);
    ASSERT_TRUE(pair.arbiter().record);
    const bool went_on = pair.sacks > sacks_on_disk || pair.arbiter().record->standby;
    for (const Side side : kSides) pair.Kill(side);
    pair.disk_stalls.reset();
    pair.arbiter() = former;
    pair.Start(Side::kA);
    pair.RunFor(20s);
    EXPECT_FALSE(went_on && pair.arbiter().record->reason == pair::Reason::kResumed);
  }
  pair::Reading former;
};

TEST_P(BadDiskBeforeARestoration, ThatHangsLeavesNoStaleWalToTheFormerStore) {
  LoseArbiter();
  pair.disk_stalls = Side::kA;
  ASSERT_TRUE(IsSackedWithin(1s));
  ResetArbiter();
  ExpectNoStaleResumption(pair.sacks);
}

TEST_P(BadDiskBeforeARestoration, ThatStallsOnlyThenLeavesNoneEither) {
  pair.disk_stalls = Side::kA;
  ResetArbiter();
  ExpectNoStaleResumption(pair.sacks);
}

TEST_P(BadDiskBeforeARestoration, ThatIsSlowStopsNeitherTheTrafficNorTheAdmission) {
  LoseArbiter();
  pair.sync_takes = 3s;
  ASSERT_TRUE(IsSackedWithin(100ms));
  ResetArbiter();
  pair.RunFor(1s);
  ASSERT_TRUE(pair.arbiter().record);
  EXPECT_TRUE(IsSackedWithin(100ms));
  EXPECT_TRUE(pair.arbiter().record->standby);
}

TEST_P(BadDiskBeforeARestoration, ThatIsFullStopsALonePrimaryOnlyIfItsWalIsNotOptional) {
  pair.disk_full = true;
  ResetArbiter();
  while (!pair.arbiter().record) pair.RunFor(1ms);
  pair.Kill(Side::kB);
  EXPECT_EQ(IsSackedWithin(2s), GetParam());
}

INSTANTIATE_TEST_SUITE_P(WalOptional, BadDiskBeforeARestoration, testing::Bool());

// The standby left a spool when it was stopped, and no other disk has those messages.
class SpoolBesideAFullDisk : public WalBesideItsStandby {
 protected:
  SpoolBesideAFullDisk() {
    pair.sound_disk = Side::kB;
    pair.disk_full = true;
    EXPECT_TRUE(IsSackedWithin(200ms));
    pair.Kill(Side::kB);
    pair.wal(Side::kB).clear();
    pair.RunFor(1s);
    pair.spools = {{.lineage = pair.node(Side::kA).status().reading.record->lineage, .provisional = true}};
  }

  void PromoteBeforeAnySync() {
    pair.sound_sync_takes = 5s;
    pair.Start(Side::kB);
    pair.RunFor(3s);
    pair.Kill(Side::kA);
    pair.RunFor(200ms);
    ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
    EXPECT_EQ(pair.spools.size(), 1u);
  }
};

TEST_F(SpoolBesideAFullDisk, StaysUntilTheStandbysWalIsWhole) {
  pair.disk_stalls = Side::kB;
  pair.Start(Side::kB);
  pair.RunFor(3s);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kStandby);
  EXPECT_EQ(pair.spools.size(), 1u);
  pair.disk_stalls.reset();
  pair.RunFor(20s);
  EXPECT_TRUE(pair.spools.empty());
}

TEST_F(SpoolBesideAFullDisk, StaysUntilTheWalOfAStandbyThatIsPromotedFirstIsWhole) {
  PromoteBeforeAnySync();
  pair.RunFor(20s);
  EXPECT_TRUE(pair.spools.empty());
}

TEST_F(SpoolBesideAFullDisk, GoesThoughThatNodeIsStoppedAtOnce) {
  PromoteBeforeAnySync();
  pair.Stop(Side::kB);
  pair.RunFor(20s);
  EXPECT_TRUE(pair.spools.empty());
}

}  // namespace
}  // namespace hitless::node
