// The pair's rules one case at a time, with no data behind them. tests/sim tries them all together.

#include "pair/membership.h"

#include <random>

#include "pair/lineage_names.h"
#include "pair_fixture.h"

namespace hitless::pair {
namespace {

TEST_F(Pair, FirstStartMakesAPrimaryAndBStandby) {
  EXPECT_EQ(RoleOf(a_), Role::kPrimary);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
  EXPECT_EQ(a_->membership.primary()->WhyUnprotected(), std::nullopt);
  EXPECT_EQ(a_->membership.primary()->wal().has_value(), a_->config.wal_always);
}

TEST_F(Pair, StateThatIsProvenStaleIsNotCarriedOnByTheStandby) {
  const Lineage lineage = world_.store.record->lineage;
  a_->proven_stale = true;
  Run(100ms);
  EXPECT_NE(world_.store.record->lineage, lineage);
  EXPECT_FALSE(a_->spooled.value().exact);
  EXPECT_FALSE(b_->spooled.value().exact);
}

// Its swap lands at once, and in another turn as the primary it would erase its WAL.
TEST_F(Pair, SingleGatewayThatIsProvenStaleStepsAsideInThatTurn) {
  b_->running = false;
  Run(1s);
  a_->config.single = a_->proven_stale = true;
  Run(1ms);
  EXPECT_FALSE(a_->spooled.value().exact);
}

TEST_F(Pair, NextLineageBeginsAboveOneThatAnApplicationHasSeenFromAnotherStore) {
  a_->proven_stale = true;
  a_->later_lineage_began = {1003};
  Run(3s);
  EXPECT_EQ(world_.store.record->reason, Reason::kColdStart);
  EXPECT_GT(world_.store.record->lineage.first_epoch.value, 2000u);
  EXPECT_FALSE(a_->spooled.value().exact);
}

TEST_F(Pair, StandbyTakesOverOnAnAnswerThatComesAfterItHasAskedAgain) {
  a_->running = b_->swaps_reach_arbiter = false;
  Run(3 * b_->config.arbiter_timeout);
  const auto swap = std::find_if(b_->delayed.begin(), b_->delayed.end(), [](auto& each) { return each.replacement; });
  world_.Apply(*swap);
  b_->arbiter.OnReply({swap->id, world_.store});
  Run(1ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(Pair, LateAnswerFromAnotherStoreIsIgnored) {
  const Reading before = b_->arbiter.reading();
  Reading other = before;
  other.arbiter = other.record->arbiter = 2;
  ++other.record->sequence;
  b_->arbiter.OnReply({0, other});
  EXPECT_EQ(b_->arbiter.reading(), before);
}

TEST_F(Pair, StandbyPromotesOnlyAfterThePrimarysFenceHasClosed) {
  EXPECT_LE(TimeTakeover(), a_->config.suspect_after + 3ms);
  EXPECT_LT(a_->membership.fence(), world_.now);
  EXPECT_EQ(b_->membership.primary()->wal(), world_.store.record->wal.id);
}

TEST_F(Pair, SwitchoverIsRefusedOnePollAfterTheStandbyAloneHasLostTheArbiter) {
  b_->reaches_arbiter = false;
  Run(b_->config.arbiter_poll + b_->config.arbiter_timeout);
  EXPECT_EQ(a_->membership.primary()->RequestSwitchover(), "the standby cannot reach the arbiter");
}

TEST_F(Pair, LonePrimarysRenewalsStandInForItsReads) {
  TimeTakeover();
  b_->requests = 0;
  const uint64_t revision = world_.store.revision;
  Run(10s);
  EXPECT_GE(b_->requests, 9);
  EXPECT_EQ(b_->requests, world_.store.revision - revision);
}

TEST_F(Pair, LongOutageOfTheArbiterSlowsReadsButNotATakeover) {
  a_->reaches_arbiter = false;
  Run(10s);
  a_->delayed.clear();
  Run(10s);
  EXPECT_GE(a_->delayed.size(), 10);
  EXPECT_LE(a_->delayed.size(), 20);

  b_->reaches_arbiter = a_->running = false;
  Run(10s);
  b_->reaches_arbiter = true;
  Run(b_->config.arbiter_timeout + 1ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(Pair, DeposedPrimaryComesBackUnderAnotherIncarnation) {
  const Member before = a_->membership.self();
  a_->running = false;
  Run(100ms);
  a_->running = true;
  Run(100ms);
  EXPECT_EQ(RoleOf(a_), Role::kStandby);
  EXPECT_NE(a_->membership.self(), before);
}

TEST_F(Pair, MateIsWaitedForButNotNamedUntilItHoldsAllThatWasReleased) {
  b_->holds_released = false;
  Flip(b_->running, 100ms);
  Run(1s);
  EXPECT_TRUE(AWaitsForB());
  EXPECT_FALSE(world_.store.record->standby);
  b_->holds_released = true;
  Run(10ms);
  EXPECT_TRUE(world_.store.record->standby);
}

TEST_F(Pair, PrimaryWaitsForASilentMateWhileItsAdmissionMayYetLand) {
  b_->running = false;
  Run(100ms);
  a_->swaps_reach_arbiter = false;
  b_->running = true;
  Run(100ms);
  ASSERT_TRUE(AWaitsForB());
  ASSERT_TRUE(a_->delayed.back().replacement->standby);
  b_->running = false;
  Run(500ms);
  EXPECT_TRUE(AWaitsForB());
  a_->swaps_reach_arbiter = true;
  Run(1s);
  EXPECT_FALSE(AWaitsForB());
}

// A primary that asks to be replaced is still heard, so its lease is fresh when the swap lands.
TEST_F(Pair, SuccessorOfAPrimaryThatIsStillHeardWaitsOutItsLease) {
  a_->reaches_arbiter = a_->heard_on_link = b_->heard_on_link = false;
  for (const Instant give_up = world_.now + 5s; RoleOf(b_) != Role::kPrimary; world_.now += 1ms) {
    ASSERT_LT(world_.now, give_up);
    Turn(*a_, *b_);
    if (a_->membership.node_status().stuck) b_->heard = false;  // It never learns that it has been replaced.
    Turn(*b_, *a_);
  }
  ASSERT_EQ(RoleOf(a_), Role::kPrimary);
  EXPECT_LE(a_->membership.fence(), world_.now);
}

TEST_F(Pair, PrimaryWaitsForItsStandbyUntilItSeesTheDropLand) {
  a_->reaches_arbiter = b_->running = false;
  Run(2s);
  EXPECT_TRUE(AWaitsForB());
  a_->reaches_arbiter = true;
  Run(500ms);
  EXPECT_FALSE(AWaitsForB());
}

TEST_F(Pair, StandbyThatWasPausedKeepsItsPlaceAndIsReadmittedAtOnce) {
  const Member before = b_->membership.self();
  b_->running = false;
  Run(300ms);
  ASSERT_FALSE(world_.store.record->standby);
  b_->running = true;
  Run(30ms);
  EXPECT_EQ(world_.store.record->standby, before);
}

TEST_F(Pair, DemotedStandbyNeverTakesOverAndKeepsItsCopyUntilTheLineageHasEnded) {
  b_->heard_on_link = false;
  Run(1s);
  ASSERT_EQ(RoleOf(b_), Role::kCatchingUp);
  const Member demoted = b_->membership.self();
  a_->running = false;
  Run(b_->config.cold_start_after - 100ms);
  EXPECT_EQ(b_->membership.self(), demoted);
  EXPECT_EQ(world_.store.record->primary, a_->membership.self());
  Run(1s);
  EXPECT_NE(world_.store.record->lineage, a_->membership.term().lineage);
}

TEST_F(Pair, EarlierSlownessDoesNotDelayTheReturnFromAPause) {
  b_->lag.delay = 1s;
  Run(50ms);
  b_->lag = {};
  Run(50ms);
  ASSERT_EQ(RoleOf(b_), Role::kCatchingUp);
  Run(1s);
  ASSERT_EQ(RoleOf(b_), Role::kStandby);
  Flip(b_->running, 300ms);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
}

TEST_F(Pair, DismissalOutlastsADemotion) {
  const Member before = b_->membership.self();
  b_->membership.OnDismissed();
  Flip(b_->running, 300ms);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
  EXPECT_NE(b_->membership.self(), before);
}

TEST_F(Pair, StandbyDroppedForAMomentsSlownessWaitsToBeReadmitted) {
  b_->lag.delay = 1s;
  Run(2ms);  // one turn to ask the arbiter, and one to swap
  b_->lag = {};
  Run(9ms);
  b_ = std::make_unique<Machine>(world_, Side::kB);
  Run(300ms);
  EXPECT_EQ(RoleOf(b_), Role::kCatchingUp);
  Run(500ms);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
}

TEST_F(Pair, MateIsNotAdmittedWithABacklogThatBackPressureWouldHavePrevented) {
  b_ = std::make_unique<Machine>(world_, Side::kB);
  b_->lag.overfull = true;
  Run(500ms);
  EXPECT_EQ(RoleOf(b_), Role::kCatchingUp);
  b_->lag.overfull = false;
  Run(30ms);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
}

TEST_F(Pair, CatchUpStartsAgainOnlyOnceANewSnapshotIsShorterThanTheBacklog) {
  b_ = std::make_unique<Machine>(world_, Side::kB);
  b_->lag = {.delay = 1s, .backlog = 10 * kMiB, .snapshot_size = 100 * kMiB};
  Run(2s);
  const Incarnation candidate = b_->membership.self().incarnation;
  ASSERT_EQ(RoleOf(b_), Role::kCatchingUp);
  EXPECT_FALSE(a_->membership.primary()->Dismisses(candidate));

  b_->lag.snapshot_size = kMiB;
  Run(1ms);
  EXPECT_TRUE(a_->membership.primary()->Dismisses(candidate));
}

TEST_F(Pair, CatchUpOfGigabytesOutlastsABacklogThatWouldEndASmallOne) {
  b_ = std::make_unique<Machine>(world_, Side::kB);
  b_->lag = {.delay = 2s, .backlog = 200 * kMiB, .snapshot_size = 4000 * kMiB};
  Run(3s);
  const Incarnation candidate = b_->membership.self().incarnation;
  ASSERT_EQ(RoleOf(b_), Role::kCatchingUp);
  EXPECT_FALSE(a_->membership.primary()->Dismisses(candidate));

  b_->lag.snapshot_size = 1000 * kMiB;
  Run(1ms);
  EXPECT_TRUE(a_->membership.primary()->Dismisses(candidate));
}

TEST_F(Pair, CatchUpEndsOnALinkWhoseEveryConnectionIsSlowAtFirst) {
  int attempts = 0;
  do {
    b_ = std::make_unique<Machine>(world_, Side::kB);
    b_->lag = {.delay = 1s, .backlog = kMiB};
    Run(3s);
    b_->lag = {};
    Run(1s);
  } while (++attempts < 5 && RoleOf(b_) != Role::kStandby);
  EXPECT_EQ(attempts, 3);
}

TEST_F(Pair, LonePrimaryWaitsForABadDiskUnlessTheWalIsOptional) {
  b_->running = false;
  Run(100ms);
  const uint64_t wal = world_.store.record->wal.id;
  a_->disk_full = true;
  Run(2s);
  EXPECT_EQ(a_->membership.primary()->wal(), wal);
  EXPECT_FALSE(a_->membership.primary()->wal_waived());

  a_->config.wal_optional = true;
  Run(10ms);
  EXPECT_TRUE(a_->membership.primary()->wal_waived());
  EXPECT_TRUE(world_.store.record->wal.is_waived());
}

// With a WAL the primary renews the record at every poll, so the first request to fail is a swap.
class LostRenewal : public Pair {
 protected:
  LostRenewal() {
    a_->config.wal_always = b_->config.wal_always = true;
    Run(3s);
    a_->reaches_arbiter = b_->reaches_arbiter = false;
    Run(10s);
  }
};

TEST_F(LostRenewal, DoesNotKeepThePrimaryFromGoingOnInFailsafeMode) {
  b_->running = false;
  Run(100ms);
  EXPECT_FALSE(AWaitsForB());
}

TEST_F(LostRenewal, ThatLandsLateDoesNotLetAStaleStandbyTakeOver) {
  Flip(b_->running, 100ms);
  ASSERT_FALSE(AWaitsForB());
  a_->running = false;
  ++world_.store.revision;
  ++world_.store.record->sequence;
  b_->reaches_arbiter = true;
  Run(5s);
  EXPECT_NE(RoleOf(b_), Role::kPrimary);
}

TEST_F(LostRenewal, DoesNotKeepTheStandbyInFailsafeModeOnceTheArbiterIsBack) {
  a_->reaches_arbiter = b_->reaches_arbiter = true;
  Run(1100ms);
  a_->running = false;
  Run(100ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(Pair, SlowWalIsNotGivenUpTogetherWithTheStandby) {
  a_->config.wal_always = true;
  const uint64_t wal = world_.store.record->wal.id;
  a_->disk_delay = 2 * a_->config.slow_wal;
  b_->running = false;
  Flip(a_->reaches_arbiter, 1s);
  Run(1s);
  EXPECT_FALSE(world_.store.record->standby);
  EXPECT_EQ(world_.store.record->wal.id, wal);
}

TEST_F(Pair, DeposedPrimarysSpoolIsNotExactThoughTheArbiterForgetsItsSuccessor) {
  a_->running = false;
  Run(100ms);
  b_->running = false;
  a_->running = true;
  Run(100ms);
  ASSERT_TRUE(a_->membership.has_remains());
  world_.store = {.arbiter = 2};
  Run(3 * a_->config.cold_start_after);
  EXPECT_FALSE(a_->spooled.value().exact);
}

TEST_F(Pair, RecordThatIsOnlyUnconfirmedIsNotConfirmedByAnEarlierEmptyReading) {
  const Reading unconfirmed = std::exchange(world_.store, {.arbiter = 2});
  a_->running = false;
  b_ = std::make_unique<Machine>(world_, Side::kB);
  Run(100ms);
  ASSERT_GT(b_->arbiter.confirmed_at(), kLongAgo);
  b_->arbiter.Learn(unconfirmed);
  EXPECT_EQ(b_->arbiter.confirmed_at(), kLongAgo);
}

TEST(IsLastWholeState, OnlyOfTheLastEpochAndNeverOfAWal) {
  const Lineage ended{.first_epoch = {1}};
  const Record cold_start{.epoch = {5}, .lineage = {.first_epoch = {3}}, .former = FormerLineage{ended, {7, 10}}};
  EXPECT_FALSE(IsLastWholeState({ended, {2}, /*from_wal=*/true, true}, cold_start));
  EXPECT_TRUE(IsLastWholeState({ended, {2}, /*from_wal=*/false, true}, cold_start));
  EXPECT_FALSE(IsLastWholeState({ended, {2}, /*from_wal=*/false, false}, cold_start));
  EXPECT_FALSE(IsLastWholeState({ended, {1}, /*from_wal=*/false, true}, cold_start));
}

TEST_F(Pair, RecordOfALaterLineageStillShowsThatAWalWasTakenOverFrom) {
  Remains wal{
      .lineage = world_.store.record->lineage, .epoch = world_.store.record->epoch, .from_wal = true, .sound = true};
  a_->running = false;
  Run(100ms);
  b_ = std::make_unique<Machine>(world_, Side::kB);
  Run(100ms + kUnansweredKnock);
  ASSERT_NE(world_.store.record->lineage, wal.lineage);
  EXPECT_FALSE(IsLastWholeState(wal, *world_.store.record));
}

TEST_F(Pair, NodeThatIsBackInAClusterWhichItGaveUpLearnsFromItsStandby) {
  const Reading original = std::exchange(world_.store, {.arbiter = 2});
  world_.other_store = original;
  a_->asks_other_store = true;
  a_->heard = b_->heard = false;
  Run(3 * b_->config.cold_start_after);
  ASSERT_NE(world_.store.record->lineage.cluster_id, original.record->lineage.cluster_id);
  world_.store = world_.other_store;
  a_->asks_other_store = false;
  a_->heard = b_->heard = true;
  Run(3s);
  ASSERT_EQ(RoleOf(b_), Role::kStandby);
  ASSERT_EQ(world_.store.record->lineage, original.record->lineage);
  TimeTakeover();
  a_ = std::make_unique<Machine>(world_, Side::kA);
  Run(1s);
  ASSERT_EQ(RoleOf(b_), Role::kPrimary);

  b_->reaches_arbiter = false;
  ++world_.store.revision;
  ++world_.store.record->sequence;  // by a swap whose answer was lost
  Run(2s);
  EXPECT_EQ(b_->arbiter.reading(), world_.store);
}

TEST_F(Pair, DismissedFollowerKeepsItsStateUntilItHasReadTheRecordAgain) {
  b_->membership.OnStateCorrupt();
  a_->reaches_arbiter = false;  // so that B stays a follower that the record does not name
  Run(50ms);
  ASSERT_EQ(RoleOf(b_), Role::kCatchingUp);
  b_->reaches_arbiter = false;
  b_->membership.OnDismissed();
  Run(50ms);
  EXPECT_TRUE(b_->membership.has_remains());
}

TEST_F(Pair, NodeThatHasSpooledRejoinsAMateThatHasRevivedItsLineage) {
  b_->running = false;
  Run(100ms);
  Reading revived = world_.store;
  a_->running = false;
  world_.store = {.arbiter = 2};
  b_ = std::make_unique<Machine>(world_, Side::kB);
  b_->membership.Inherit({revived.record->lineage, revived.record->epoch});
  Run(2 * b_->config.cold_start_after);
  ASSERT_TRUE(b_->spooled);

  world_.store = revived;
  a_->running = true;
  Run(3s);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
}

TEST_F(Pair, FailsafeModeLetsThePrimaryGoOnWithNeitherArbiterNorStandby) {
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(2s);
  b_->running = false;
  Run(50ms);
  EXPECT_FALSE(AWaitsForB());

  a_->running = false;
  b_->running = b_->reaches_arbiter = true;
  Run(5s);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
  EXPECT_EQ(world_.store.record->primary.side, Side::kA);
}

// The primary cannot drop its standby without the arbiter, so it asks to be replaced. The standby reads that as it
// wakes.
class PausedStandby : public Pair, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, PausedStandby, testing::Values(50, 100, 300, 500, 700));

TEST_P(PausedStandby, DoesNotAnswerAPleaThatItsOwnPauseCaused) {
  a_->reaches_arbiter = false;
  PauseB(GetParam() * 1ms);
  Run(1s);
  EXPECT_EQ(RoleOf(a_), Role::kPrimary);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
  EXPECT_GT(a_->membership.fence(), world_.now);
}

TEST_P(PausedStandby, AnswersAPleaThatOutlastsItsPause) {
  a_->reaches_arbiter = false;
  PauseB(GetParam() * 1ms);
  b_->lag.delay = 1s;
  Run(Config().arbiter_timeout + 50ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_P(PausedStandby, StillEntersFailsafeMode) {
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  PauseB(GetParam() * 1ms);
  Run(2s);
  b_->running = false;
  Run(Config().max_timeout + 50ms);
  EXPECT_FALSE(AWaitsForB());
}

TEST_F(Pair, PleaSendsNoSwapToAnArbiterThatHasJustDied) {
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  b_->lag.delay = 1s;
  Run(400ms);
  b_->lag.delay = 0s;
  Run(2s);
  EXPECT_NE(b_->membership.node_status().failsafe_on, 0);
}

TEST_F(Pair, StandbyThatWakesDoesNotSwapOnAnAnswerFromBeforeItsPause) {
  a_->running = false;
  Run(15ms);
  a_->reaches_arbiter = b_->reaches_arbiter = b_->running = false;
  Run(200ms);
  b_->running = true;
  Run(30ms);
  a_->running = true;
  Run(3s);
  EXPECT_NE(b_->membership.node_status().failsafe_on, 0);
}

TEST_F(Pair, StandbyThatWasPausedStillAnswersAPrimaryThatHasLostItsPeersAndTheLink) {
  a_->peers_answer = a_->heard_on_link = b_->heard_on_link = false;
  b_->peers_answer = true;
  Run(100ms);
  PauseB(40ms);
  Run(1s);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

class FollowerReturns : public Pair {
 protected:
  FollowerReturns() {
    b_->running = false;
    Run(500ms);
    EXPECT_FALSE(AWaitsForB());
  }

  bool GoesOnWhenItDiesInTheOutage() {
    b_->running = true;
    Run(100ms);
    a_->reaches_arbiter = b_->reaches_arbiter = false;
    Run(5s);
    b_->running = false;
    Run(Config().max_timeout + 50ms);
    return !AWaitsForB();
  }
};

TEST_F(FollowerReturns, JustAfterTheArbiterHasDied) {
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  EXPECT_TRUE(GoesOnWhenItDiesInTheOutage());
}

TEST_F(FollowerReturns, AndTheArbiterDiesOverItsAdmission) {
  a_->swaps_reach_arbiter = false;
  EXPECT_TRUE(GoesOnWhenItDiesInTheOutage());
}

TEST_F(FollowerReturns, AndNeverTakesOverByAnAdmissionThatItHasDeclined) {
  a_->swaps_reach_arbiter = false;
  ASSERT_TRUE(GoesOnWhenItDiesInTheOutage());
  a_->running = false;
  for (const ArbiterRequest& request : a_->delayed) {
    if (request.replacement && request.replacement->standby) world_.Apply(request);
  }
  ASSERT_EQ(world_.store.record->standby, b_->membership.self());
  b_->running = b_->reaches_arbiter = true;
  Run(5s);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
}

TEST_F(FollowerReturns, AndItsNextIncarnationUndoesNothingThatItHasDeclined) {
  a_->swaps_reach_arbiter = false;
  ASSERT_TRUE(GoesOnWhenItDiesInTheOutage());
  b_->membership.OnDismissed();
  b_->running = true;
  Run(1s);
  EXPECT_FALSE(AWaitsForB());
}

// The mate's next process is heard between the two steps.
TEST_F(Pair, SuccessorOfAStoppingPrimaryGoesOnWithTheWalThatItBeganForIt) {
  const auto hear = [&](bool stopping) {
    NodeStatus status = a_->membership.node_status();
    status.stopping = stopping;
    b_->mate.OnHeartbeat(Network::kLink, a_->mate.PollHeartbeat(status).value());
  };
  hear(true);
  const WalDuty duty({b_->config, b_->watch, b_->mate, b_->arbiter, world_, world_});
  ASSERT_TRUE(duty.Wanted(/*has_standby=*/true));
  hear(false);
  EXPECT_TRUE(duty.Wanted(/*has_standby=*/true));
}

// Its poll is due between two turns, and its tenure ends before the second.
TEST_F(Pair, LastMachineMakesAColdStartWithTheShortestTenureThatIsLegal) {
  a_->running = false;
  world_.store = {.arbiter = 2, .revision = 2};
  b_ = std::make_unique<Machine>(world_, Side::kB);
  b_->config.arbiter_poll = 1001ms;
  b_->config.arbiter_timeout = 2ms;
  b_->config.vacant_after = 2006ms;
  for (const Instant end = world_.now + 20s; world_.now < end; world_.now += 4ms) {
    Turn(*b_, *a_);
    Turn(*b_, *a_);  // for the answers to the first
  }
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(FollowerReturns, AndDeclinesNoAdmissionOfItsPredecessor) {
  a_->swaps_reach_arbiter = false;
  b_->running = true;
  Run(100ms);
  b_ = std::make_unique<Machine>(world_, Side::kB);
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(5s);
  ASSERT_EQ(RoleOf(b_), Role::kCatchingUp);
  EXPECT_TRUE(a_->membership.primary()->gating_mate());
  for (const ArbiterRequest& request : a_->delayed) {
    if (request.replacement && request.replacement->standby) world_.Apply(request);
  }
  ASSERT_TRUE(world_.store.record->standby);
  b_->reaches_arbiter = true;
  Run(2s);
  EXPECT_TRUE(a_->membership.primary()->gating_mate());
}

// journal/second-fault-in-an-outage.md
// Fails with: output waits
TEST_F(Pair, KnownBugGoesOnWithoutItsStandbyIfTheArbiterDiesOverASwitchover) {
  a_->swaps_reach_arbiter = false;
  ASSERT_EQ(a_->membership.primary()->RequestSwitchover(), std::nullopt);
  Run(100ms);
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(5s);
  b_->running = false;
  Run(1s);
  EXPECT_FALSE(AWaitsForB()) << "output waits";
}

class FounderThatHasForgottenToo : public Pair {
 protected:
  // Each founder draws the same step for its epoch, as one in a million does, but is another incarnation.
  Lineage Found(Duration clock_origin) {
    a_->running = false;
    earlier_.now = world_.now;
    b_ = std::make_unique<Machine>(world_, Side::kB);
    world_ = earlier_;
    b_->membership.SetClockOrigin(clock_origin);
    Run(17s);
    EXPECT_EQ(RoleOf(b_), Role::kPrimary);
    return world_.store.record->lineage;
  }

  World earlier_ = world_;
};

TEST_F(FounderThatHasForgottenToo, GivesALaterLineageALaterName) {
  const Lineage first = Found(1'800'000'000s);
  EXPECT_GT(Found(1'800'000'000s).first_epoch, first.first_epoch);
}

TEST_F(FounderThatHasForgottenToo, BeginsAnotherLineageThoughItsClockWasReset) {
  const Lineage first = Found(0s), second = Found(0s);
  ASSERT_EQ(second.number(), first.number());
  EXPECT_NE(second, first);
}

TEST(LoneFoundersWithResetClocks, DrawDifferentNamesAndNeverUseUpTheEpochs) {
  std::mt19937_64 dice;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run is to be the same
  const auto found_after = [&](Epoch last) {
    Record founding{.epoch = last.next(), .wal = {dice()}};
    GiveUnusedName(founding, last, /*unix_time=*/0s, /*has_heard_mate=*/false);
    return founding.epoch;
  };
  int reused = 0;
  for (int trial = 0; trial < 100'000; ++trial) reused += found_after({1}) == found_after({1}) ? 1 : 0;
  EXPECT_LE(reused, 1);
  Epoch epoch{1};
  for (int cold_start = 0; cold_start < 1'000'000; ++cold_start) {
    const Epoch before = std::exchange(epoch, found_after(epoch));
    ASSERT_GT(epoch, before);
  }
}

TEST_F(Pair, ThatHasNeverHadARecordLeavesARestoredOneToItsOwnerForAWhile) {
  world_.store = {.arbiter = 2, .revision = 7};
  a_ = std::make_unique<Machine>(world_, Side::kA);
  b_ = std::make_unique<Machine>(world_, Side::kB);
  for (Machine* const each : {a_.get(), b_.get()}) each->membership.arbiter_move().RecallNothing();
  Run(2500ms);
  EXPECT_FALSE(world_.store.record);
  Run(1s);
  EXPECT_TRUE(world_.store.record);
}

TEST_F(Pair, SwitchoverSendsNoSwapToAnArbiterThatHasJustDied) {
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  ASSERT_EQ(a_->membership.primary()->RequestSwitchover(), std::nullopt);
  Run(5s);
  b_->running = false;
  Run(Config().max_timeout + 50ms);
  EXPECT_FALSE(AWaitsForB());
}

TEST_F(Pair, StandbyWhoseSwapMayYetLandStaysOutOfFailsafeMode) {
  a_->reaches_arbiter = b_->swaps_reach_arbiter = a_->heard = false;
  Run(100ms);
  a_->heard = b_->swaps_reach_arbiter = true;
  b_->reaches_arbiter = false;
  Run(3s);
  EXPECT_EQ(b_->membership.node_status().failsafe_on, 0);

  for (const ArbiterRequest& request : b_->delayed) world_.Apply(request);
  a_->reaches_arbiter = b_->reaches_arbiter = true;
  Run(1s);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
  EXPECT_EQ(RoleOf(a_), Role::kStandby);
}

TEST_F(Pair, FailsafeModeEndsWhenTheArbiterIsBack) {
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(2s);
  a_->reaches_arbiter = b_->reaches_arbiter = true;
  Run(1s);
  a_->running = false;
  Run(50ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(Pair, NobodyPromotesOnAnEmptiedArbiterBeforeBothHaveAgreed) {
  world_.store = {.arbiter = 2};
  a_->running = false;
  Run(5s);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
  EXPECT_FALSE(world_.store.record);

  a_->running = true;
  Run(3s);
  EXPECT_EQ(world_.store.record->epoch, Epoch{1});
  a_->running = false;
  Run(50ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(Pair, LineageNeverTakesTheNameOfOneThatALostStoreKnew) {
  b_->running = false;
  Run(100ms);
  a_->running = false;
  b_ = std::make_unique<Machine>(world_, Side::kB);
  Run(b_->config.cold_start_after + 1s);
  const Lineage forgotten = world_.store.record->lineage;

  world_.store = {.arbiter = 2};
  b_ = std::make_unique<Machine>(world_, Side::kB);
  a_->running = true;
  Run(3s);
  ASSERT_EQ(world_.store.record.value().epoch, Epoch{1});
  a_ = std::make_unique<Machine>(world_, Side::kA);
  b_ = std::make_unique<Machine>(world_, Side::kB);
  Run(b_->config.cold_start_after + 1s);
  EXPECT_EQ(world_.store.record->lineage.cluster_id, forgotten.cluster_id);
  EXPECT_GT(world_.store.record->lineage.first_epoch, forgotten.first_epoch);
}

TEST_F(Pair, LonePrimaryCallsASpareThroughAnEmptiedArbiterAndRestoresItWithWhoeverComes) {
  a_->config.vacant_after = 5s;
  b_->running = false;
  Run(100ms);
  world_.store = {.arbiter = 2};
  Run(2 * a_->config.cold_start_after - 1s);
  EXPECT_FALSE(world_.store.record);
  Run(5s);
  ASSERT_TRUE(world_.store.record);
  EXPECT_TRUE(world_.store.record->is_posted_offer() && world_.store.record->holders.vacant);
  EXPECT_TRUE(a_->arbiter.after_reset());

  b_ = std::make_unique<Machine>(world_, Side::kB);
  Run(3s);
  EXPECT_EQ(world_.store.record->arbiter, 2);
  EXPECT_EQ(world_.store.record->epoch, Epoch{1});
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
}

TEST_F(Pair, UpgradedPrimaryOffersAndHandsBackASideOnlyToUpgradedMachines) {
  a_->config.vacant_after = 5s;
  a_->mate.SetNeededFormat(FormatLevel::k3_1);
  b_->running = false;
  Run(12s);
  ASSERT_TRUE(world_.store.record->holders.vacant);
  EXPECT_EQ(world_.store.record->holders.needed.level, FormatLevel::k3_1);
  EXPECT_EQ(a_->membership.primary()->vacancy().RequestHandBack(FormatLevel::k3_0),
            "the pair has been upgraded, and this machine's gateway has not");
}

TEST_F(Pair, LonePrimaryCallsASpareThroughAnOlderArbiter) {
  a_->config.vacant_after = 5s;
  const Reading older = world_.store;
  b_->running = false;
  Run(100ms);
  world_.store = older;
  Run(2 * a_->config.cold_start_after + 4s);
  EXPECT_TRUE(world_.store.record->is_posted_offer() && world_.store.record->holders.vacant);
}

TEST_F(Pair, KnockInAnOlderArbiterDoesNotHideTheTakeoverThatItForgot) {
  const Reading older = world_.store;
  a_->running = false;
  Run(100ms);
  ASSERT_EQ(world_.store.record->sequence, older.record->sequence + 1);
  b_->running = false;
  world_.store = older;
  a_ = std::make_unique<Machine>(world_, Side::kA);
  Run(3s);
  ASSERT_TRUE(world_.store.record->knocked);
  b_->running = true;
  Run(3s);
  EXPECT_EQ(RoleOf(a_), Role::kStandby);
  EXPECT_EQ(world_.store.record->lineage, older.record->lineage);
}

TEST_F(Pair, EmptyNodeColdStartsOnlyAfterTheSetTimeAndTheSilentOneSpoolsExactly) {
  b_->running = false;
  Run(100ms);
  a_->running = false;
  b_ = std::make_unique<Machine>(world_, Side::kB);
  Run(b_->config.cold_start_after - 1s);
  EXPECT_EQ(RoleOf(b_), Role::kJoining);
  Run(2s);
  EXPECT_EQ(world_.store.record->reason, Reason::kColdStart);

  a_->running = true;
  Run(100ms);
  EXPECT_TRUE(a_->spooled.value().exact);
  EXPECT_EQ(RoleOf(a_), Role::kStandby);
}

// While it was away, its mate took over, and restored the record together with a spare.
TEST_F(Pair, FormerPrimaryDoesNotOverwriteARecordThatOthersHaveRestored) {
  b_->running = false;
  a_ = std::make_unique<Machine>(world_, Side::kA);
  Run(100ms);
  Record restored = *world_.store.record;
  restored.sequence += 10;
  restored.epoch = restored.epoch.next();
  restored.primary = *std::exchange(restored.standby, std::nullopt);
  restored.arbiter = 2;
  restored.CountRestoration();
  world_.store = {.arbiter = 2, .revision = 1, .record = restored};
  Run(1500ms);
  EXPECT_EQ(world_.store.record->lineage, restored.lineage);
  EXPECT_EQ(a_->arbiter.record().value_or(Record{}).primary, restored.primary);
}

TEST_F(Pair, RestartedLonePrimaryResumesOnlyAWalThatItsNoteProves) {
  b_->running = false;
  Run(100ms);
  const Reading alone = world_.store;
  const Record& record = *alone.record;
  const auto restart_with = [&](std::optional<LogStamp> reach, Incarnation noted) {
    world_.store = alone;
    a_ = std::make_unique<Machine>(world_, Side::kA);
    a_->revealed = {.lineage = record.lineage,
                    .home = record.home(),
                    .self = noted,
                    .stamp = {record.epoch, 10},
                    .last_turn = world_.now};
    a_->membership.Inherit({.lineage = record.lineage, .epoch = record.epoch, .from_wal = true, .reach = reach});
    Run(50ms);
    if (world_.store.record->knocked) Run(kUnansweredKnock);
    EXPECT_EQ(RoleOf(a_), Role::kPrimary);
    EXPECT_EQ(a_->spooled.has_value(), world_.store.record->lineage != record.lineage);
    return world_.store.record->reason;
  };
  const Incarnation named = record.primary.incarnation;
  EXPECT_EQ(restart_with(LogStamp{record.epoch, 10}, named), Reason::kResumed);
  EXPECT_EQ(restart_with(LogStamp{record.epoch, 9}, named), Reason::kColdStart);
  EXPECT_EQ(restart_with(std::nullopt, named), Reason::kColdStart);
  EXPECT_EQ(restart_with(LogStamp{record.epoch, 12}, named.next()), Reason::kColdStart);
}

}  // namespace
}  // namespace hitless::pair
