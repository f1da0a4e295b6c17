#include "pair_fixture.h"

namespace hitless::pair {
namespace {

TEST_F(Pair, DeafStandbyNeverSwapsAndIsDropped) {
  a_->heard = b_->hears_arbiter = false;
  Run(60ms);
  EXPECT_FALSE(AWaitsForB());
  Run(3s);
  EXPECT_EQ(world_.store.record->primary, a_->membership.self());
}

TEST_F(Pair, DeafPrimaryNeverDropsItsStandbyAndIsTakenOver) {
  b_->heard = a_->hears_arbiter = false;
  Run(90ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(Pair, PrimaryThatCannotHearTheArbiterDoesNotDropASlowStandby) {
  a_->hears_arbiter = false;
  b_->lag.delay = 1s;
  Run(10ms);
  EXPECT_TRUE(world_.store.record->standby);
  b_->heard = false;
  Run(200ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(Pair, WitnessesCostATakeoverNothing) {
  b_->peers_answer = true;
  EXPECT_LE(TimeTakeover(), b_->config.suspect_after + 2ms);
}

TEST_F(Pair, StandbyThatNoPeerAnswersStillTakesOverFromADeadPrimary) {
  b_->peers_answer = false;
  EXPECT_LE(TimeTakeover(), 7 * b_->config.suspect_after);
}

TEST_F(Pair, OfTwoNodesThatLoseEachOtherTheOneWithPeersWins) {
  a_->peers_answer = false;
  b_->peers_answer = true;
  Flip(a_->heard_on_link, 1s);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
  Run(1s);
  ASSERT_EQ(RoleOf(a_), Role::kStandby);
  a_->heard = b_->heard = false;
  Run(1s);
  EXPECT_EQ(world_.store.record->primary, b_->membership.self());
}

// The primary has lost the link, the management network and its peers, but has a third way to the arbiter.
class CutOffPrimary : public Pair {
 protected:
  Side Winner() {
    a_->heard = b_->heard = false;
    Run(1s);
    return world_.store.record->primary.side;
  }
};

TEST_F(CutOffPrimary, LosesToAStandbyWhosePeersAreNear) {
  a_->peers_answer = false;
  b_->peers_answer = true;
  EXPECT_EQ(Winner(), Side::kB);
}

TEST_F(CutOffPrimary, LosesToAStandbyWhosePeersAreFar) {
  a_->peers_answer = false;
  b_->peers_answer = true;
  a_->peers_round_trip = b_->peers_round_trip = 60ms;
  EXPECT_EQ(Winner(), Side::kB);
}

TEST_F(CutOffPrimary, LosesToAStandbyWhosePeersAnswerLaterThanANearOneIsWaitedFor) {
  a_->peers_answer = false;
  b_->peers_answer = b_->answers_take_time = true;
  a_->peers_round_trip = b_->peers_round_trip = 250ms;
  EXPECT_EQ(Winner(), Side::kB);
}

TEST_F(Pair, FarPeersCostATakeoverOnlyTheirRoundTrip) {
  b_->peers_answer = b_->answers_take_time = true;
  b_->peers_round_trip = 120ms;
  EXPECT_LE(TimeTakeover(), b_->config.suspect_after + b_->peers_round_trip);
}

TEST_F(CutOffPrimary, ThatKnowsNoPeerLosesToAStandbyThatIsAnswered) {
  a_->knows_no_peer = true;
  b_->peers_answer = true;
  EXPECT_EQ(Winner(), Side::kB);
}

// journal/bug-wrong-node-wins.md
// Fails with: Winner()
TEST_F(CutOffPrimary, KnownBugLosesThoughNeitherHasEverHeardOfAPeer) { EXPECT_EQ(Winner(), Side::kB); }

// The standby's host gives it no time for a while: journal/bug-site-loss-on-full-hosts.md
// Fails with: nobody takes over
TEST_F(Pair, KnownBugThatHasJustDroppedAStarvedStandbySurvivesTheLossOfItsPrimarysSite) {
  PauseB(500ms);
  TimeTakeover();
  EXPECT_EQ(RoleOf(b_), Role::kPrimary) << "nobody takes over";
}

TEST_F(Pair, PrimaryWithNobodyToAskGoesBeforeAStandbyThatIsNotAnswered) {
  b_->peers_answer = false;
  a_->heard = false;
  Run(200ms);
  EXPECT_EQ(world_.store.record->primary, a_->membership.self());
}

TEST_F(Pair, NodeThatHasJustLostItsApplicationGoesAfterOneThatMissedAPeersAnswer) {
  a_->peers_answer = true;
  b_->peers_answer = false;
  a_->application_answers_until = world_.now;
  b_->application_answers_until = kNever;
  b_->heard = false;
  Run(300ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(Pair, PrimaryDoesNotWaitForAnAnswerThatItHasStoppedReading) {
  a_->application_answers_until = world_.now;
  b_->running = false;
  Run(2 * a_->config.suspect_after);
  ASSERT_TRUE(AWaitsForB());
  a_->reads_applications = false;
  Run(a_->config.suspect_after);
  EXPECT_FALSE(AWaitsForB());
}

TEST_F(Pair, SilenceOfTheApplicationStandsThoughThePrimaryStopsReadingLater) {
  a_->peers_answer = b_->peers_answer = true;
  a_->application_answers_until = world_.now;
  b_->application_answers_until = kNever;
  a_->heard_on_link = b_->heard_on_link = false;
  Run(6 * a_->config.suspect_after);
  ASSERT_TRUE(AWaitsForB());
  a_->reads_applications = false;
  Run(500ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(Pair, NodeThatNeverHadAnApplicationGoesBeforeOneWithoutPeers) {
  a_->peers_answer = false;
  b_->peers_answer = true;
  a_->application_answers_until = kNever;
  b_->application_answers_until = kLongAgo;
  b_->heard = false;
  Run(300ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_F(Pair, PeersAnswerStandsWhenTheTroubleGrowsAndTheNodeCanAskNoMore) {
  a_->peers_answer = true;
  b_->peers_answer = false;
  a_->heard_on_link = b_->heard_on_link = false;
  Run(60ms);
  ASSERT_TRUE(AWaitsForB());
  a_->probes_until = world_.now;
  a_->heard = b_->heard = false;
  Run(3 * a_->config.suspect_after);
  EXPECT_FALSE(AWaitsForB());
}

// As when a site goes dark bit by bit. The successor can ask the peers only under the lease that it had as the standby.
TEST_F(Pair, PeersAnswerOutlastsASwitchoverFromAPrimaryThatFallsSilent) {
  a_->peers_answer = b_->peers_answer = true;
  ASSERT_EQ(a_->membership.primary()->RequestSwitchover(), std::nullopt);
  while (world_.store.record->primary != b_->membership.self()) Run(1ms);
  a_->running = false;
  b_->arbiter.ReadSoon();
  b_->probes_until = world_.now + 4 * b_->config.heartbeat_interval;
  Run(3 * b_->config.suspect_after);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
  EXPECT_FALSE(world_.store.record->standby);
}

TEST_F(Pair, PeersAnswerDoesNotStandForALaterTrouble) {
  a_->peers_answer = b_->peers_answer = true;
  Flip(b_->heard_on_link, 60ms);
  Run(60ms);
  ASSERT_TRUE(AWaitsForB());
  a_->probes_until = world_.now;
  b_->running = false;
  Run(3 * a_->config.suspect_after);
  EXPECT_TRUE(AWaitsForB());
}

// The standby loses power and comes back with only the arbiter in reach, so it cannot learn the primary's timers.
TEST_F(Pair, RestartedStandbyThatCannotHearASlowerPrimaryIsNotTakenForASecondMachine) {
  world_.store = {.arbiter = 1};
  a_ = std::make_unique<Machine>(world_, Side::kA);
  b_ = std::make_unique<Machine>(world_, Side::kB);
  a_->config.wal_always = b_->config.wal_always = true;
  a_->config.suspect_after = 5s;
  Run(20s);
  ASSERT_EQ(RoleOf(b_), Role::kStandby);
  b_->running = false;
  Machine restarted(world_, Side::kB);
  Machine nowhere(world_, Side::kA);
  nowhere.running = false;
  for (const Instant end = world_.now + 10s; world_.now < end; Run(1ms)) {
    Turn(restarted, nowhere);
    ASSERT_FALSE(restarted.membership.side_is_taken());
  }
}

TEST_F(Pair, StandbyThatRestartsWithShorterTimersAndCannotHearIsNotTakenForASecondMachine) {
  a_->config.suspect_after = b_->config.suspect_after = 5s;
  Run(1s);
  b_->running = false;
  Machine restarted(world_, Side::kB);
  Machine nowhere(world_, Side::kA);
  nowhere.running = false;
  for (const Instant end = world_.now + 10s; world_.now < end; Run(1ms)) {
    Turn(restarted, nowhere);
    ASSERT_FALSE(restarted.membership.side_is_taken());
  }
}

TEST_F(Pair, StandbyThatHadRareHeartbeatsRestartsAndCannotHearIsNotTakenForASecondMachine) {
  a_->config.suspect_after = b_->config.suspect_after = 10s;
  Run(1s);
  b_->config.heartbeat_interval = 1s;
  a_->config.arbiter_poll = 100ms;
  Run(3s);
  b_->running = false;
  Machine restarted(world_, Side::kB);
  Machine nowhere(world_, Side::kA);
  nowhere.running = false;
  for (const Instant end = world_.now + 12s; world_.now < end; Run(1ms)) {
    Turn(restarted, nowhere);
    ASSERT_FALSE(restarted.membership.side_is_taken());
  }
}

// A second machine with the same `node`, which shares nothing with the pair but the arbiter.
class SecondMachine : public Pair, public testing::WithParamInterface<Side> {
 protected:
  // Returns whether it was refused.
  bool RunBesideIt(Duration duration) {
    Machine nowhere(world_, Other(GetParam()));
    nowhere.running = false;
    bool refused = false;
    for (const Instant end = world_.now + duration; world_.now < end; Run(1ms)) {
      Turn(second_, nowhere);
      refused = refused || second_.membership.side_is_taken();
    }
    return refused;
  }

  Machine second_{world_, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(, SecondMachine, testing::Values(Side::kA, Side::kB));

TEST_P(SecondMachine, IsRefusedByAProtectedPairAndChangesNothing) {
  const Record before = *world_.store.record;
  EXPECT_TRUE(RunBesideIt(5s));
  RunBesideIt(2 * second_.config.cold_start_after);
  EXPECT_EQ(world_.store.record->primary, before.primary);
  EXPECT_EQ(world_.store.record->standby, before.standby);
  EXPECT_EQ(world_.store.record->wal, before.wal);
}

TEST_P(SecondMachine, IsRefusedThoughThePrimaryKeepsRecordingItsWal) {
  a_->config.wal_always = b_->config.wal_always = true;
  Run(2s);
  const Record before = *world_.store.record;
  EXPECT_TRUE(RunBesideIt(5s));
  EXPECT_EQ(world_.store.record->primary, before.primary);
  EXPECT_EQ(world_.store.record->standby, before.standby);
  EXPECT_EQ(world_.store.record->wal, before.wal);
}

TEST_P(SecondMachine, NeverEndsTheLineageOfALonePrimary) {
  b_->running = false;
  Run(1s);
  EXPECT_EQ(RunBesideIt(2 * second_.config.cold_start_after), GetParam() == Side::kA);
  EXPECT_EQ(world_.store.record->primary, a_->membership.self());
}

TEST_P(SecondMachine, KnockDoesNotEndFailsafeMode) {
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(3s);
  a_->heard = b_->heard = false;
  Run(1s);
  ASSERT_FALSE(AWaitsForB());
  b_->reaches_arbiter = true;
  RunBesideIt(5s);
  ASSERT_TRUE(b_->arbiter.record()->knocked);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
}

}  // namespace
}  // namespace hitless::pair
