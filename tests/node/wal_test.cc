#include <gtest/gtest.h>

#include "replication/segment_reader.h"
#include "small_pair.h"

namespace hitless::node {
namespace {

class WalOnDisk : public ::testing::Test {
 protected:
  bool IsSackedWithin(Duration limit) {
    const size_t before = pair.sacks;
    for (int i = 0; i < 2; ++i) {
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    }
    pair.RunFor(limit);
    return pair.sacks > before;
  }

  void ReceiveTwoMessages() {
    tag = pair.Open(Side::kA).value();
    pair.Bid(Side::kA, {1}, kMiB);
    ASSERT_TRUE(IsSackedWithin(2s));
  }
  void CommitOneAndDie() {
    const fuzz::SmallPair::Wal before = pair.wal(Side::kA);
    pair.FromApplication(Side::kA, mailbox::frame::Consumed{{2}});  // The first delivery is the Up.
    while (pair.wal(Side::kA) == before) pair.RunFor(1ms);
    pair.Kill(Side::kA);
  }
  // As c223497 writes it.
  void ForgetHomes() {
    for (auto& [segment, bytes] : pair.wal(Side::kA)) {
      const Bytes written = std::exchange(bytes, {});
      replication::SegmentReader reader(segment);
      reader.Feed(written);
      while (auto entry = reader.Next()) {
        if (auto* const batch = std::get_if<replication::WalBatch>(&*entry)) batch->home = 0;
        AppendEntry(bytes, segment, *entry);
      }
    }
  }
  void SpoolAfterColdStart() {
    pair.Start(Side::kB);
    pair.RunFor(5s);
    pair.Start(Side::kA);
    pair.RunFor(1s);
  }

  fuzz::SmallPair pair;
  uint32_t tag = 0;
  uint32_t tsn = 0;
};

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

// Only the mailbox's owner can read a spool, and so free its room.
TEST_F(WalOnDisk, KnownBugSpoolThatFillsTheDiskCanBeRead) {
  pair.Form();
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  pair.disk_full = true;
  pair.Bid(Side::kA, {1}, kMiB);
  pair.RunFor(5s);
  EXPECT_EQ(pair.attachments, 1u);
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

// The successor may have gone on without that commit, and then owed the message again.
TEST_F(WalOnDisk, OfAnEarlierPrimaryLeavesASpoolWithWhatItsLastCommitConsumed) {
  pair.wal_always = true;
  pair.Form();
  ReceiveTwoMessages();
  pair.paused = Side::kB;
  CommitOneAndDie();
  pair.paused.reset();
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kB).status().reading.record->primary.side, Side::kB);
  pair.Kill(Side::kB);
  pair.wal(Side::kB).clear();
  SpoolAfterColdStart();
  EXPECT_EQ(pair.spooled_messages, 2u);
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
    seen = position(Side::kA).offered;
    pair.Kill(Side::kA);
    pair.wal(Side::kA) = earlier;
  }
  void Resume() {
    pair.Start(Side::kA);
    pair.RunFor(1s);
    ASSERT_EQ(pair.node(Side::kA).status().reading.record->reason, pair::Reason::kResumed);
    ASSERT_LT(position(Side::kA).offered, seen);
  }
  void EndLineage() {
    pair.Start(Side::kB);
    pair.RunFor(5s);
    ASSERT_EQ(pair.node(Side::kB).status().reading.record->reason, pair::Reason::kColdStart);
  }
  mailbox::Position position(Side side) { return pair.node(side).copies().front()->mailboxes.PositionOf("echo"); }

  mailbox::DeliveryNumber seen;
};

TEST_F(OldWal, MakesNoExactSpool) {
  EndLineage();
  pair.Start(Side::kA);
  pair.RunFor(1s);
  EXPECT_GT(pair.spooled_bytes, 0u);
  EXPECT_EQ(pair.exact_spools, 0u);
}

TEST_F(OldWal, ThatWasResumedLeavesNoExactSpoolEither) {
  Resume();
  pair.paused = Side::kA;
  EndLineage();
  pair.paused.reset();
  pair.RunFor(1s);
  EXPECT_GT(pair.spooled_bytes, 0u);
  EXPECT_EQ(pair.exact_spools, 0u);
}

TEST_F(OldWal, HasWhatItForgotOfferingFlaggedThoughTheRolesChangeFirst) {
  Resume();
  pair.Start(Side::kB);
  pair.RunFor(1s);
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(3s);
  pair.Bid(Side::kB, {2}, /*credit=*/0);
  pair.RunFor(1s);
  ASSERT_EQ(position(Side::kB).owner.value, 2u);
  EXPECT_GE(position(Side::kB).maybe_seen, seen);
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

TEST_F(WalBesideItsStandby, ThatHangsIsGivenUpAndThatIsReported) {
  pair.disk_hangs = true;
  EXPECT_TRUE(IsSackedWithin(500ms));
  EXPECT_TRUE(pair.node(Side::kA).status().wal_given_up);
  EXPECT_EQ(pair.node(Side::kA).counters().wal_give_ups, 1u);
}

// Each try would hold up traffic, and for good if the arbiter failed or was reset meanwhile.
TEST_F(WalBesideItsStandby, ThatGoesOnHangingIsNotTriedAgain) {
  pair.sound_disk = Side::kB;
  pair.disk_hangs = true;
  ASSERT_TRUE(IsSackedWithin(10s));
  EXPECT_EQ(pair.node(Side::kA).counters().wal_give_ups, 2u);
  pair.arbiter() = {.arbiter = 2};
  pair.RunFor(2s);
  EXPECT_TRUE(IsSackedWithin(100ms));
}

TEST_F(WalBesideItsStandby, ThatHasHungForLongIsBackOnceTheDiskIsSound) {
  pair.sound_disk = Side::kB;
  pair.sync_takes = 5s;
  ASSERT_TRUE(IsSackedWithin(20s));
  ASSERT_TRUE(pair.node(Side::kA).status().wal_given_up);
  pair.sync_takes = 1ms;
  pair.RunFor(8s);
  EXPECT_FALSE(pair.node(Side::kA).status().wal_given_up);
  EXPECT_EQ(pair.node(Side::kA).status().wal, WalState::kComplete);
}

TEST_F(WalBesideItsStandby, IsSoonBackAfterEachOfManyHiccupsThatAreFarApart) {
  for (int hiccup = 0; hiccup < 3; ++hiccup) {
    pair.disk_hangs = true;
    ASSERT_TRUE(IsSackedWithin(500ms));
    pair.disk_hangs = false;
    pair.RunFor(600ms);
    ASSERT_EQ(pair.node(Side::kA).status().wal, WalState::kComplete);
    pair.RunFor(61s);
  }
}

// The successor's own WAL may take long to get to that message.
TEST_F(WalBesideItsStandby, ThatIsGivenUpLeavesWhatCameWithASwitchoverToItsStandIn) {
  pair.sound_disk = Side::kB;
  pair.disk_full = true;
  ASSERT_TRUE(IsSackedWithin(200ms));
  const auto [segment, before] = *pair.wal(Side::kB).rbegin();
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(8ms);  // The primary first asks whether the arbiter is there.
  pair.paused = Side::kB;
  pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 100));
  pair.RunFor(16ms);
  pair.paused.reset();
  pair.RunFor(1ms);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  EXPECT_GT(pair.wal(Side::kB).at(segment).size(), before.size() + 100);
}

class StandInWithSyncsOf : public WalBesideItsStandby, public ::testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, StandInWithSyncsOf, ::testing::Values(24, 64));

TEST_P(StandInWithSyncsOf, IsNotTakenForAFullLink) {
  pair.Bid(Side::kA, {1}, 64 * kMiB);
  pair.sound_disk = Side::kB;
  pair.sound_sync_takes = GetParam() * 1ms;
  pair.disk_full = true;
  const auto stream = [&] {
    for (int turn = 0; turn < 125; ++turn) {
      for (int i = 0; i < 40; ++i)
        pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 1000));
      const mailbox::Position position = pair.node(Side::kA).copies().front()->mailboxes.PositionOf("echo");
      pair.FromApplication(Side::kA, mailbox::frame::Consumed{position.offered});
    }
    return pair.node(Side::kA).counters().back_pressure;
  };
  if (GetParam() > 24) stream();  // The limit grows by the round trip.
  const Duration at_first = stream();
  EXPECT_EQ(Milliseconds(stream() - at_first), 0);
  EXPECT_EQ(pair.node(Side::kA).store().inbound_bytes() / kMiB, 0u);
}

// The primary went on alone, so to resume would undo what it has revealed since. A single gateway is side A.
TEST_F(WalBesideItsStandby, ThatIsGivenUpHasAStandInThatASingleGatewaySpoolsAndDoesNotResume) {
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

// Its successor went on alone, and has died too.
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
    ASSERT_EQ(pair.node(Side::kA).role(), Role::kPrimary);
    EXPECT_NE(pair.node(Side::kA).status().reading.record->reason, pair::Reason::kResumed);
  }
  pair::Reading before_takeover;
};

TEST_F(WalOfAFormerPrimary, IsNotResumedByASingleGateway) { ExpectNoResumption(/*single=*/true); }

TEST_F(WalOfAFormerPrimary, OfAnEarlierVersionIsNotResumedByASingleGateway) {
  ForgetHomes();
  ExpectNoResumption(/*single=*/true);
  EXPECT_EQ(pair.spooled_messages, 2u);
}

// Each case leaves only one sign that a pair wrote it, or none.
class WalOfAnEarlierVersion : public WalOnDisk {
 protected:
  WalOfAnEarlierVersion() { pair.wal_always = true; }
  void BeSingle() {
    pair.configure = [](pair::Config& config) { config.single = true; };
    pair.configure_sctp = [](sctp::Config& config) { config.addresses[Index(Side::kB)].clear(); };
  }
  void StartSingle() {
    BeSingle();
    pair.Start(Side::kA);
    pair.RunFor(1s);
  }
  bool IsResumed(bool had_mate = false) {
    for (const Side side : kSides) pair.Kill(side);
    pair.Start(Side::kA);
    if (had_mate) pair.RecallMate(Side::kA);
    pair.RunFor(1s);
    return pair.node(Side::kA).status().reading.record->reason == pair::Reason::kResumed;
  }
};

TEST_F(WalOfAnEarlierVersion, IsResumedByTheSingleGatewayThatWroteIt) {
  StartSingle();
  ReceiveTwoMessages();
  ForgetHomes();
  EXPECT_TRUE(IsResumed());
}

TEST_F(WalOfAnEarlierVersion, IsNotResumedOnAMachineThatHasHadAMate) {
  StartSingle();
  ReceiveTwoMessages();
  ForgetHomes();
  EXPECT_FALSE(IsResumed(/*had_mate=*/true));
}

TEST_F(WalOfAnEarlierVersion, AloneIsDoubted) {
  StartSingle();
  EXPECT_TRUE(IsResumed(/*had_mate=*/true));
}

TEST_F(WalOfAnEarlierVersion, IsNotResumedWithoutAnAssociationToShowWhoWroteIt) {
  pair.Form();
  ForgetHomes();
  BeSingle();
  EXPECT_FALSE(IsResumed());
}

TEST_F(WalOfAnEarlierVersion, IsNotResumedByASingleGatewayThatHasTakenTheMatesAddressToo) {
  pair.Form();
  ASSERT_TRUE(pair.Open(Side::kB));
  pair.RunFor(1s);
  ForgetHomes();
  BeSingle();
  pair.configure_sctp = [](sctp::Config& config) {
    config.addresses[Index(Side::kA)].push_back(std::exchange(config.addresses[Index(Side::kB)], {}).front());
  };
  EXPECT_FALSE(IsResumed());
}

// To A it looks as if nobody had taken over: journal/bug-primary-believes-the-former-store.md
TEST_F(WalOfAFormerPrimary, KnownBugIsNotResumedByAStoreThatWasPutBack) {
  pair.arbiter() = before_takeover;
  ExpectNoResumption(/*single=*/false);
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
  pair::Reason RestartPrimary() {
    for (const Side side : kSides) pair.Kill(side);
    pair.Start(Side::kA);
    pair.RunFor(20s);
    return pair.arbiter().record.value().reason;
  }
  pair::Reading former;
};

TEST_F(WalAfterARestoration, IsResumedByTheRestoredRecord) {
  pair.RunFor(2s);
  EXPECT_EQ(RestartPrimary(), pair::Reason::kResumed);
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

TEST_F(WalAfterARestoration, TellsOfItBeforeTheStandbyCanTakeOver) {
  for (int step = 0; step < 2000 && !pair.node(Side::kA).status().reading.record->restorations(); ++step) {
    if (pair.arbiter().record) pair.disk_stalls = Side::kA;
    pair.RunFor(1ms);
  }
  pair.RunFor(3s);
  EXPECT_FALSE(pair.arbiter().record.value().standby);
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

TEST_F(WalAfterARestoration, ThatHasStoppedALonePrimaryIsGivenUpWhenTheMateReturns) {
  pair.arbiter() = former;
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  pair.sound_disk = Side::kB;
  pair.disk_full = true;
  ASSERT_FALSE(IsSackedWithin(1s));
  pair.arbiter() = {.arbiter = 2};
  pair.Start(Side::kB);
  EXPECT_TRUE(IsSackedWithin(3s));
}

// Nothing can then tell the disk that it is out of date: journal/bug-primary-believes-the-former-store.md
TEST_F(WalAfterARestoration, KnownBugThatHangsStopsNothing) {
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

TEST_P(BadDiskBeforeARestoration, WhoseMarksNeverLandLeavesNoStaleWalToTheFormerStore) {
  LoseArbiter();
  pair.disk_stalls = Side::kA;
  ASSERT_FALSE(IsSackedWithin(1s));
  ResetArbiter();
  ExpectNoStaleResumption(pair.sacks);
}

TEST_P(BadDiskBeforeARestoration, ThatStallsOnlyThenLeavesNoneEither) {
  pair.disk_stalls = Side::kA;
  ResetArbiter();
  ExpectNoStaleResumption(pair.sacks);
}

TEST_P(BadDiskBeforeARestoration, WhoseMarksLandLateStopsTrafficOnlyUntilThen) {
  LoseArbiter();
  pair.sync_takes = 3s;
  ASSERT_FALSE(IsSackedWithin(1s));
  ResetArbiter();
  pair.RunFor(1s);
  ASSERT_TRUE(pair.arbiter().record);
  EXPECT_TRUE(IsSackedWithin(3s));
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
class SpoolBesideAWalThatIsGivenUp : public WalBesideItsStandby {
 protected:
  SpoolBesideAWalThatIsGivenUp() {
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

TEST_F(SpoolBesideAWalThatIsGivenUp, StaysUntilTheStandInIsWhole) {
  pair.disk_stalls = Side::kB;
  pair.Start(Side::kB);
  pair.RunFor(3s);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kStandby);
  EXPECT_EQ(pair.spools.size(), 1u);
  pair.disk_stalls.reset();
  pair.RunFor(20s);
  EXPECT_TRUE(pair.spools.empty());
}

TEST_F(SpoolBesideAWalThatIsGivenUp, StaysUntilTheWalOfAStandbyThatIsPromotedFirstIsWhole) {
  PromoteBeforeAnySync();
  pair.RunFor(20s);
  EXPECT_TRUE(pair.spools.empty());
}

TEST_F(SpoolBesideAWalThatIsGivenUp, GoesThoughThatNodeIsStoppedAtOnce) {
  PromoteBeforeAnySync();
  pair.Stop(Side::kB);
  pair.RunFor(20s);
  EXPECT_TRUE(pair.spools.empty());
}

TEST_F(WalBesideItsStandby, ThatALateSwapVoidsStaysUntilTheNextIsWhole) {
  const auto named_wal = [&] { return pair.node(Side::kA).status().reading.record->wal.id; };
  const uint64_t before = named_wal();
  pair.arbiter_falls_mute_at_a_swap = pair.disk_full = true;
  ASSERT_TRUE(IsSackedWithin(2s));
  pair.disk_full = false;
  pair.RunFor(5s);
  ASSERT_EQ(pair.node(Side::kA).status().wal, WalState::kComplete);

  pair.arbiter_is_mute = false;
  pair.disk_stalls = Side::kA;
  for (int turn = 0; turn < 1000 && named_wal() == before; ++turn) pair.RunFor(1ms);
  ASSERT_NE(named_wal(), before);
  pair.Kill(Side::kA);
  pair.Kill(Side::kB);
  pair.Start(Side::kA);
  pair.RunFor(20s);
  EXPECT_EQ(pair.spooled_messages, 2u);
}

// No swap can strike the WAL from the record.
class WalWithoutArbiter : public WalBesideItsStandby {
 protected:
  WalWithoutArbiter() {
    pair.arbiter_away = true;
    pair.RunFor(10s);
  }
  void FillDiskForAMoment() {
    pair.disk_full = true;
    ASSERT_TRUE(IsSackedWithin(100ms));
    pair.disk_full = false;
  }
  pair::Reason ReasonAfterRestart() {
    pair.Kill(Side::kA);
    pair.arbiter_away = false;
    pair.Start(Side::kA);
    pair.RunFor(20s);
    return pair.node(Side::kA).status().reading.record->reason;
  }
};

TEST_F(WalWithoutArbiter, ThatIsFullStopsNothingAndIsBackWithTheArbiter) {
  FillDiskForAMoment();
  EXPECT_TRUE(pair.node(Side::kA).status().wal_given_up);
  pair.arbiter_away = false;
  pair.RunFor(5s);
  pair.Kill(Side::kB);
  EXPECT_EQ(ReasonAfterRestart(), pair::Reason::kResumed);
}

TEST_F(WalWithoutArbiter, ThatIsSlowCostsOneSync) {
  pair.sync_takes = 1s;
  ASSERT_TRUE(IsSackedWithin(1500ms));
  EXPECT_TRUE(IsSackedWithin(50ms));
}

TEST_F(WalWithoutArbiter, IsNotTriedAgainWhileItsDiskStaysSlow) {
  pair.sync_takes = 1s;
  ASSERT_TRUE(IsSackedWithin(1500ms));
  for (int round = 0; round < 100; ++round) ASSERT_TRUE(IsSackedWithin(50ms)) << round;
}

TEST_F(WalWithoutArbiter, OutlastsAHiccupOfItsDisk) {
  pair.sync_takes = 500ms;
  IsSackedWithin(1ms);
  pair.sync_takes = 0s;
  pair.RunFor(60s);
  pair.Kill(Side::kB);
  EXPECT_EQ(ReasonAfterRestart(), pair::Reason::kResumed) << pair.spooled_bytes << " bytes are spooled";
}

TEST_F(WalWithoutArbiter, ThatWasFullForAMomentIsWrittenAgain) {
  FillDiskForAMoment();
  pair.RunFor(60s);
  pair.Kill(Side::kB);
  EXPECT_TRUE(ReasonAfterRestart() == pair::Reason::kResumed || pair.spooled_bytes > 0);
}

TEST_F(WalWithoutArbiter, IsResumedWithAllThatCameBetweenItsFailures) {
  for (int failure = 0; failure < 3; ++failure, pair.RunFor(3s)) FillDiskForAMoment();
  const size_t held = pair.node(Side::kA).copies().front()->associations.inbound_bytes();
  pair.Kill(Side::kB);
  ASSERT_EQ(ReasonAfterRestart(), pair::Reason::kResumed);
  EXPECT_EQ(pair.node(Side::kA).copies().front()->associations.inbound_bytes(), held);
}

TEST_F(WalWithoutArbiter, ThatWasGivenUpIsNotResumed) {
  FillDiskForAMoment();
  pair.Kill(Side::kB);
  EXPECT_NE(ReasonAfterRestart(), pair::Reason::kResumed);
}

TEST_F(WalWithoutArbiter, ThatMayStillBeOnTheDiskLetsNothingOut) {
  pair.disk_full = pair.disk_hangs = true;
  EXPECT_FALSE(IsSackedWithin(5s));
  pair.arbiter_away = false;
  EXPECT_TRUE(IsSackedWithin(5s));
}

TEST_F(WalWithoutArbiter, IsWrittenAgainWhenTheStandbyGoesTooAndNamedLater) {
  FillDiskForAMoment();
  pair.Kill(Side::kB);
  EXPECT_TRUE(IsSackedWithin(1s));
  EXPECT_EQ(pair.node(Side::kA).status().wal, WalState::kComplete);
  pair.arbiter_away = false;
  pair.RunFor(5s);
  EXPECT_EQ(ReasonAfterRestart(), pair::Reason::kResumed);
}

// Two messages come before the primary's disk goes bad, and two after. Nobody reads them.
class WalThatIsGivenUp : public WalBesideItsStandby, public ::testing::WithParamInterface<bool> {
 protected:
  WalThatIsGivenUp() {
    pair.arbiter_away = GetParam();
    pair.RunFor(10s);
    EXPECT_TRUE(IsSackedWithin(100ms));
    pair.sound_disk = Side::kB;
  }
  void KillBoth() {
    for (const Side side : kSides) pair.Kill(side);
    pair.arbiter_away = pair.disk_full = false;
    pair.sync_takes = 0s;
    pair.disk_size = SIZE_MAX;
  }
  size_t SpooledBy(Side side) {
    pair.spooled_messages = 0;
    pair.Start(side);
    pair.RunFor(20s);
    EXPECT_EQ(pair.node(side).status().reading.record->reason, pair::Reason::kColdStart);
    EXPECT_EQ(pair.exact_spools, 0u);
    return pair.spooled_messages;
  }
};

INSTANTIATE_TEST_SUITE_P(ArbiterAway, WalThatIsGivenUp, ::testing::Bool());

TEST_P(WalThatIsGivenUp, StaysToBeSpooledThoughBothDisksAreFull) {
  pair.sound_disk.reset();
  pair.disk_full = true;
  for (int round = 0; round < 100; ++round) ASSERT_TRUE(IsSackedWithin(200ms));
  KillBoth();
  EXPECT_EQ(SpooledBy(Side::kA), 2u);
}

TEST_P(WalThatIsGivenUp, LeavesOnTheStandbysDiskWhatItFailedToWriteBeforeThatIsSacked) {
  pair.disk_full = true;
  const size_t before = pair.sacks;
  for (IsSackedWithin(1ms); pair.sacks == before;) pair.RunFor(1ms);
  KillBoth();
  EXPECT_EQ(SpooledBy(Side::kB), 4u);
}

TEST_P(WalThatIsGivenUp, HasAStandInForAsLongAsItsDiskIsSlow) {
  pair.sync_takes = 1s;
  for (int round = 0; round < 10; ++round) ASSERT_TRUE(IsSackedWithin(2s));
  KillBoth();
  EXPECT_EQ(SpooledBy(Side::kB), 22u);
}

TEST_P(WalThatIsGivenUp, HasNothingSackedBeforeItsStandInIsSynced) {
  pair.disk_full = true;
  ASSERT_TRUE(IsSackedWithin(200ms));
  pair.disk_stalls = Side::kB;
  EXPECT_FALSE(IsSackedWithin(32ms));
  EXPECT_TRUE(IsSackedWithin(60ms));  // It is not waited for long.
}

TEST_P(WalThatIsGivenUp, MakesRoomForTheNextOnceItsStandInIsWhole) {
  while (tsn < 200) pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 1000));
  pair.RunFor(1s);
  pair.disk_size = 0;
  for (const auto& [segment, bytes] : pair.wal(Side::kA)) pair.disk_size += bytes.size();
  ASSERT_TRUE(IsSackedWithin(200ms));
  ASSERT_TRUE(pair.node(Side::kA).status().wal_given_up);
  pair.disk_size += 100 * kKiB;
  pair.RunFor(10s);
  EXPECT_EQ(pair.node(Side::kA).status().wal, WalState::kComplete);
}

TEST_P(WalThatIsGivenUp, AndItsStandInGoWhenTheNextIsWhole) {
  pair.disk_full = true;
  ASSERT_TRUE(IsSackedWithin(200ms));
  pair.disk_full = false;
  pair.RunFor(3s);
  EXPECT_EQ(pair.wal(Side::kA).size(), 1u);
  EXPECT_TRUE(pair.wal(Side::kB).empty());
}

TEST_P(WalThatIsGivenUp, IsNotFollowedByEverMoreTries) {
  pair.sound_disk.reset();
  pair.disk_hangs = !GetParam();
  pair.disk_full = GetParam();
  for (int round = 0; round < 100; ++round) IsSackedWithin(1s);
  for (const Side side : kSides) EXPECT_LE(pair.wal(side).size(), 3u);
}

TEST_P(WalThatIsGivenUp, KnownBugLosesNothingWhileBothDisksAreFull) {
  pair.sound_disk.reset();
  pair.disk_full = true;
  const bool sacked = IsSackedWithin(200ms);
  KillBoth();
  EXPECT_EQ(SpooledBy(Side::kA), sacked ? 4u : 2u);
}

class BothDisksSlow : public WalBesideItsStandby {
 protected:
  BothDisksSlow() : WalBesideItsStandby(/*link_fallback=*/true) {
    pair.sound_disk = Side::kB;
    pair.sound_sync_takes = 64ms;
    pair.RunFor(2s);  // Its self-test finds that out.
    pair.sync_takes = 1s;
    pair.on_event = [](std::string_view event) {
      EXPECT_TRUE(event != "log_moved" && event != "unprotected") << event;
    };
    EXPECT_TRUE(IsSackedWithin(2s));
  }
};

TEST_F(BothDisksSlow, NothingIsSackedBeforeTheStandInIsSynced) {
  for (int round = 0; round < 50; ++round) {
    ASSERT_FALSE(IsSackedWithin(64ms)) << round;
    const size_t before = pair.sacks;
    pair.RunFor(64ms);
    ASSERT_GT(pair.sacks, before) << round;
  }
}

TEST_F(BothDisksSlow, OneThatComesToHangStopsNothing) {
  pair.disk_stalls = Side::kB;
  for (int round = 0; round < 50; ++round) ASSERT_TRUE(IsSackedWithin(120ms)) << round;
}

// A lone primary's disk is full, and its stand-in will take many turns to write what has waited for it.
class StandbyThatEndsAStall : public WalOnDisk, public ::testing::WithParamInterface<bool> {
 protected:
  void DieJustAfterTheFirstSack(int steps_per_turn) {
    pair.wal_always = true;
    pair.snapshot_steps_per_turn = steps_per_turn;
    pair.sound_disk = Side::kB;
    pair.Form();
    tag = pair.Open(Side::kA).value();
    pair.disk_full = GetParam();
    ASSERT_TRUE(IsSackedWithin(200ms));
    pair.Kill(Side::kB);
    pair.wal(Side::kB).clear();
    pair.RunFor(1s);
    pair.disk_full = true;
    for (int i = 0; i < 500; ++i)
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    const size_t before = pair.sacks;
    pair.on_event = [this](std::string_view event) {
      if (event == "wal_given_up") on_give_up();
    };
    pair.Start(Side::kB);
    for (int turn = 0; turn < 1000 && pair.sacks == before; ++turn) pair.RunFor(1ms);
    ASSERT_GT(pair.sacks, before);
    for (const Side side : kSides) pair.Kill(side);
  }

  std::function<void()> on_give_up = [] {};
};

INSTANTIATE_TEST_SUITE_P(WalWasGivenUpBefore, StandbyThatEndsAStall, ::testing::Bool());

TEST_P(StandbyThatEndsAStall, HasItAllOnItsDiskBeforeItIsSacked) {
  ASSERT_NO_FATAL_FAILURE(DieJustAfterTheFirstSack(/*steps_per_turn=*/8));
  pair.Start(Side::kB);
  pair.RunFor(20s);
  EXPECT_EQ(pair.spooled_messages, tsn);
}

TEST_P(StandbyThatEndsAStall, AndIsLostAtOnceLeavesItAllToTheNextWalBeforeItIsSacked) {
  on_give_up = [this] {
    pair.paused = Side::kB;
    pair.disk_full = false;
  };
  ASSERT_NO_FATAL_FAILURE(DieJustAfterTheFirstSack(/*steps_per_turn=*/1));
  ASSERT_TRUE(pair.paused);
  pair.arbiter().record->wal.position += 1000;  // So it is spooled, even if it is whole.
  pair.Start(Side::kA);
  pair.RunFor(5s);
  EXPECT_EQ(pair.spooled_messages, tsn);
}

// A lone primary with a backlog has a bad disk, and the standby that joins it must write that backlog too.
class StandbyThatJoinsABacklog : public WalBesideItsStandby {
 protected:
  StandbyThatJoinsABacklog() {
    pair.sound_disk = Side::kB;
    pair.Kill(Side::kB);
    Receive(200);
  }
  void FillDisk() {
    pair.disk_full = true;
    Receive(10);
  }
  void Receive(int messages) {
    for (int i = 0; i < messages; ++i)
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 1000));
    pair.RunFor(1s);
  }
  bool JoinEndsStallWithin(Duration limit) {
    const size_t before = pair.sacks;
    pair.Start(Side::kB);
    for (; limit > 0s && pair.sacks == before; limit -= 8ms) pair.RunFor(8ms);
    return pair.sacks > before;
  }
  size_t SpooledByStandbyOnceBothDie() {
    for (const Side side : kSides) pair.Kill(side);
    pair.Start(Side::kB);
    pair.RunFor(20s);
    return pair.spooled_messages;
  }
};

TEST_F(StandbyThatJoinsABacklog, HasItOnItsDiskBeforeAnythingIsSacked) {
  FillDisk();
  pair.sound_kib_takes = 1ms;
  ASSERT_TRUE(JoinEndsStallWithin(600ms));
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

TEST_F(StandbyThatJoinsABacklog, HasItOnItsDiskThoughItsFirstTryIsGivenUp) {
  FillDisk();
  pair.sound_kib_takes = 3ms;
  ASSERT_TRUE(JoinEndsStallWithin(2s));
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

TEST_F(StandbyThatJoinsABacklog, EndsTheStallThoughItsDiskHangs) {
  FillDisk();
  pair.disk_stalls = Side::kB;
  ASSERT_TRUE(JoinEndsStallWithin(2s));
  for (int round = 0; round < 100; ++round) ASSERT_TRUE(IsSackedWithin(120ms)) << round;
}

TEST_F(StandbyThatJoinsABacklog, EndsTheStallThoughItsDiskIsFull) {
  FillDisk();
  pair.sound_disk.reset();
  ASSERT_TRUE(JoinEndsStallWithin(2s));
  for (int round = 0; round < 100; ++round) ASSERT_TRUE(IsSackedWithin(120ms)) << round;
}

TEST_F(StandbyThatJoinsABacklog, EndsTheStallAtOnceIfItWritesNoStandIn) {
  for (const Side side : kSides) pair.Kill(side);
  pair.wal_always = false;
  pair.Start(Side::kA);
  ASSERT_TRUE(IsSackedWithin(20s));
  FillDisk();
  EXPECT_TRUE(JoinEndsStallWithin(300ms));
}

TEST_F(StandbyThatJoinsABacklog, HasItOnItsDiskIfThePrimarysHasHungForLong) {
  pair.disk_stalls = Side::kA;
  Receive(10);
  pair.sound_kib_takes = 1ms;
  ASSERT_TRUE(JoinEndsStallWithin(2s));
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

TEST_F(StandbyThatJoinsABacklog, IsNotWaitedForIfThePrimarysDiskIsOnlyLate) {
  pair.disk_stalls = Side::kA;
  ASSERT_FALSE(IsSackedWithin(50ms));
  pair.sound_kib_takes = 20ms;
  EXPECT_TRUE(JoinEndsStallWithin(600ms));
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

// journal/bug-stand-in-begins-with-a-backlog.md
TEST_F(StandbyThatJoinsABacklog, KnownBugThatTakesSecondsToWriteLosesNothing) {
  FillDisk();
  pair.sound_kib_takes = 20ms;
  ASSERT_TRUE(JoinEndsStallWithin(3s));
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

TEST_F(StandbyThatJoinsABacklog, KnownBugBesideALateDiskLosesNothing) {
  pair.disk_stalls = Side::kA;
  ASSERT_FALSE(IsSackedWithin(50ms));
  pair.sound_kib_takes = 1ms;
  ASSERT_TRUE(JoinEndsStallWithin(2s));
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

// The primary's disk is full. In 200 ms, the peer has as much SACKed as the standby's disk writes in 4 s.
class StandInBehindABurst : public WalBesideItsStandby {
 protected:
  void SetUp() override {
    pair.sound_disk = Side::kB;
    pair.sound_kib_takes = 4ms;
    pair.disk_full = true;
    ASSERT_TRUE(IsSackedWithin(1s));
    pair.on_packet = [this](Side, const sim::Packet& packet) {
      for (const sim::Chunk& chunk : packet.chunks) {
        if (chunk.type == sim::ChunkType::kSack) sacked = sim::Reader{chunk.value}.U32();
      }
    };
    for (int turn = 0; turn < 25; ++turn, pair.RunFor(8ms)) {
      for (int i = 0; i < 40; ++i)
        pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 1000));
    }
    pair.RunFor(200ms);
    ASSERT_EQ(sacked, tsn);
  }
  bool SuccessorSacksWithin(Duration limit) {
    pair.paused = Side::kA;  // A kill would also lose what the other disk has queued.
    for (int i = 0; i < 2; ++i)
      pair.FromPeer(Side::kB, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    for (; limit > 0s && sacked != tsn; limit -= 8ms) pair.RunFor(8ms);
    return sacked == tsn;
  }
  size_t SpooledByStandbyOnceBothDie() {
    for (const Side side : kSides) pair.Kill(side);
    pair.Start(Side::kB);
    pair.RunFor(6s);
    return pair.spooled_messages;
  }

  uint32_t sacked = 0;
};

// journal/bug-successor-waits-behind-its-stand-in.md
TEST_F(StandInBehindABurst, KnownBugDoesNotHoldUpTheSuccessor) { EXPECT_TRUE(SuccessorSacksWithin(1s)); }

TEST_F(StandInBehindABurst, DoesNotHoldUpTheSuccessorOnceItIsWritten) {
  pair.RunFor(30s);
  EXPECT_TRUE(SuccessorSacksWithin(1s));
}

// These two forbid a cure that only writes less.
TEST_F(StandInBehindABurst, HasItAllAsSoonAsTheDiskAllows) {
  pair.RunFor(3800ms);
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

TEST_F(StandInBehindABurst, HasItAllBeforeTheSuccessorSacksMore) {
  ASSERT_TRUE(SuccessorSacksWithin(10s));
  EXPECT_EQ(SpooledByStandbyOnceBothDie(), tsn);
}

TEST_F(WalWithoutArbiter, KnownBugThatHangsStopsNothing) {
  pair.disk_hangs = true;
  EXPECT_TRUE(IsSackedWithin(5s));
}

}  // namespace
}  // namespace hitless::node
