// How long a mate, a link or a log that is late is waited for.

#include "pair_fixture.h"

namespace hitless::pair {
namespace {

TEST_F(Pair, LateLoopOfEitherNodeIsNoFailure) {
  const Reading before = world_.store;
  a_->vouched_for = b_->vouched_for = true;
  Flip(a_->running, 120ms);
  Flip(b_->running, 120ms);
  EXPECT_EQ(world_.store, before);
}

TEST_F(Pair, DeathNoticeSparesTheSilenceAndTheLeaseButOnlyOfTheProcessThatItNames) {
  b_->mate.OnHeartbeat(Network::kLink, Machine(world_, Side::kA).mate.OurDeathNotice());
  EXPECT_TRUE(b_->mate.alive());
  b_->peers_answer = false;
  b_->mate.OnHeartbeat(Network::kLink, a_->mate.OurDeathNotice());
  b_->mate.OnHeartbeat(Network::kLink, a_->last_heartbeat);
  EXPECT_LE(TimeTakeover(), 4ms);
}

// Such as a promise not to promote, on an edition that a later cluster has too.
TEST_F(Pair, RecordingOfAnotherProcessSaysNothing) {
  Heartbeat recording{.sequence = 1, .sent = {77, world_.now}, .node_status = a_->mate.node_status()};
  recording.node_status.failsafe_on = world_.store.record->edition();
  Bytes bytes;
  AppendRecord(bytes, recording);
  b_->running = false;
  a_->reaches_arbiter = false;
  Run(100ms);
  a_->mate.OnHeartbeat(Network::kLink, bytes);
  Run(1s);
  EXPECT_EQ(a_->mate.node_status().failsafe_on, 0u);
  EXPECT_TRUE(AWaitsForB()) << "the standby can still take over";
}

TEST_F(Pair, HungLoopIsTakenOverAfterTheMaxTimeout) {
  a_->vouched_for = true;
  EXPECT_NEAR(Milliseconds(TimeTakeover()), Milliseconds(b_->config.max_timeout), 4);
}

TEST_F(Pair, LateLoopLosesItsLeaseAndThenItsMachineIsMissedAtOnce) {
  a_->vouched_for = true;
  a_->running = false;
  Run(100ms);
  EXPECT_LT(a_->membership.fence(), world_.now);
  a_->vouched_for = false;
  EXPECT_LE(TimeTakeover(), b_->config.suspect_after + 3ms);
}

TEST_F(Pair, ShortStallsOfTheNetworkPrepareBothNodesForLongOnes) {
  const Reading before = world_.store;
  for (const Duration stall : {16ms, 50ms, 200ms}) Flip(a_->held_up, stall);
  Flip(b_->held_up, 200ms);
  EXPECT_EQ(world_.store, before);
}

TEST_F(Pair, NoStallOfTheNetworkMakesATakeoverSlowerThanTheMaxTimeout) {
  for (const Duration stall : {16ms, 50ms, 200ms}) Flip(a_->held_up, stall);
  EXPECT_NEAR(Milliseconds(TimeTakeover()), Milliseconds(b_->config.max_timeout), 5);
}

TEST_F(Pair, MateThatHasHungUpGetsNoExtraTimeout) {
  for (const Duration stall : {16ms, 50ms}) Flip(a_->held_up, stall);
  b_->mate.OnHungUp();
  EXPECT_LE(TimeTakeover(), b_->config.suspect_after + 3ms);
}

TEST_F(Pair, ExtraTimeoutOutlivesARestartAndFadesInTenMinutes) {
  for (const Duration stall : {16ms, 50ms}) Flip(a_->held_up, stall);
  b_ = std::make_unique<Machine>(world_, Side::kB);
  Run(1s);
  EXPECT_GT(b_->mate.extra_timeout(), 200ms);
  for (int minute = 0; minute < 10; ++minute) {
    world_.now += 1min;
    Run(20ms);
  }
  EXPECT_EQ(b_->mate.extra_timeout(), 0s);
}

TEST_F(Pair, NearMissesOfTheWholeMachineEarnAMarginThatKeepsATakeoverUnder100Ms) {
  const Reading before = world_.store;
  for (const Duration pause : {15ms, 24ms, 36ms, 60ms}) Flip(a_->running, pause);
  EXPECT_EQ(world_.store, before);
  EXPECT_LE(TimeTakeover(), 83ms);
}

class Stuttering : public Pair {
 protected:
  // The first pauses teach the mate to bear those that follow.
  Stuttering() {
    for (const Duration pause : {15ms, 24ms, 36ms}) Flip(a_->running, pause);
  }

  void Ration(std::initializer_list<Machine*> machines, Duration runs, Duration pause, Duration duration) {
    for (const Instant end = world_.now + duration; world_.now < end; Run(runs)) {
      for (Machine* machine : machines) machine->running = false;
      Run(pause);
      for (Machine* machine : machines) machine->running = true;
    }
  }
};

TEST_F(Stuttering, PrimaryIsTakenOverAndKeptOutUntilItRunsAgain) {
  Ration({a_.get()}, 4ms, 55ms, 500ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
  Ration({a_.get()}, 4ms, 55ms, 5s);
  EXPECT_FALSE(world_.store.record->standby);
  EXPECT_LT(a_->membership.fence(), world_.now);
  Run(1s);
  EXPECT_EQ(RoleOf(a_), Role::kStandby);
}

TEST_F(Stuttering, StandbyIsDropped) {
  Ration({b_.get()}, 4ms, 55ms, 500ms);
  EXPECT_EQ(RoleOf(a_), Role::kPrimary);
  EXPECT_FALSE(AWaitsForB());
}

TEST_F(Stuttering, NothingIsDoneIfItRunsHalfTheTimeOrBothDoOrOnlyTheNetworkDoes) {
  const Reading before = world_.store;
  Ration({a_.get()}, 30ms, 30ms, 5s);
  Ration({a_.get(), b_.get()}, 4ms, 55ms, 5s);
  for (int stall = 0; stall < 100; ++stall) {
    a_->held_up = true;
    Run(55ms);
    a_->held_up = false;
    Run(4ms);
  }
  EXPECT_EQ(world_.store, before);
}

TEST_F(Stuttering, MateWithSlowerHeartbeatsDoesNot) {
  const Reading before = world_.store;
  a_->config.suspect_after = 150ms;
  Run(100ms);
  a_->config.heartbeat_interval = 50ms;
  Run(10s);
  EXPECT_EQ(world_.store, before);
}

TEST_F(Pair, LongPausesCutsAndLateLoopsEarnNoExtraTimeout) {
  for (const Duration phase : {0ms, 1ms, 2ms, 3ms}) {
    Run(phase);
    b_->vouched_for = false;
    Flip(b_->running, 100ms);
    Flip(b_->heard, 100ms);
    b_->vouched_for = true;
    Flip(b_->running, 100ms);
    EXPECT_EQ(a_->mate.extra_timeout(), 0s);
    EXPECT_EQ(b_->mate.extra_timeout(), 0s);
  }
}

TEST_F(Pair, MateWithALongerLimitIsGivenIt) {
  a_->config.suspect_after = 60ms;
  Run(20ms);
  EXPECT_NEAR(Milliseconds(TimeTakeover()), 60, 4);
}

TEST_F(Pair, PauseOfBothMachinesIsNoFailure) {
  const Reading before = world_.store;
  world_.now += 5s;
  Run(100ms);
  EXPECT_EQ(world_.store, before);
}

TEST_F(Pair, StandbyThatIsHeardElsewhereOutlastsAHiccupOfTheLinkButNotACut) {
  b_->heard_on_link = false;
  Run(150ms);
  EXPECT_TRUE(world_.store.record->standby);
  Run(50ms);
  EXPECT_FALSE(world_.store.record->standby);
}

TEST_F(Pair, NoStallOfTheNetworkMakesACutLinkCostMoreThanTheMaxTimeout) {
  for (const Duration stall : {16ms, 50ms, 200ms}) Flip(a_->held_up, stall);
  b_->heard_on_link = false;
  Run(a_->config.max_timeout - 10ms);
  EXPECT_TRUE(AWaitsForB());
  Run(15ms);
  EXPECT_FALSE(AWaitsForB());
}

TEST_F(Pair, StandbyOutlastsARetransmissionTimeoutEveryFewSecondsAndTheBacklogAfterEach) {
  const Reading before = world_.store;
  for (int timeout = 0; timeout < 10; ++timeout) {
    for (; b_->lag.delay < 240ms; Run(1ms)) b_->lag.delay += 1ms;
    for (; b_->lag.delay < 300ms; Run(1ms)) b_->lag.delay += 500us;  // TCP starts slowly
    for (; b_->lag.delay > 0ms; Run(1ms)) b_->lag.delay -= 1ms;
    Run(3s);
  }
  EXPECT_EQ(world_.store, before);
}

TEST_F(Pair, StandbyWhoseLogStandsStillIsDroppedBeforeACarriersPeerGivesUpOurAddress) {
  for (; AWaitsForB() && b_->lag.delay < 1s; Run(1ms)) b_->lag.delay += 1ms;
  EXPECT_LT(b_->lag.delay, 260ms);
}

TEST_F(Pair, StandbyThatFallsEverFurtherBehindIsDroppedWellBeforeACarriersPeerAborts) {
  for (; AWaitsForB() && b_->lag.delay < 1s; Run(1ms)) b_->lag.delay += 900us;
  EXPECT_LT(b_->lag.delay, 410ms);
}

TEST_F(Pair, StandbyThatIsSteadilySomewhatSlowIsDroppedWithinASecond) {
  b_->lag.delay = 260ms;
  Run(1s);
  EXPECT_FALSE(AWaitsForB());
}

// journal/bug-load-costs-the-standby.md
TEST_F(Pair, LoadKeepsTheStandbyForAsLongAsThePeersAreAnswered) {
  b_->lag = {.delay = 160ms, .pressed_for = 30s, .overfull = true, .packets_wait = 300ms};
  Run(10s);
  EXPECT_TRUE(AWaitsForB());
}

TEST_F(Pair, StarvedStandbyIsKeptOnlyForAsLongAsMessagesCanWait) {
  b_->lag = {.delay = 160ms, .pressed_for = 1900ms, .is_starved = true};
  Run(10s);
  ASSERT_TRUE(AWaitsForB());
  for (; AWaitsForB() && b_->lag.pressed_for < 5s; Run(1ms)) b_->lag.pressed_for += 1ms;
  EXPECT_LT(b_->lag.pressed_for, 2500ms);
}

// journal/bug-burst-costs-a-starved-standby.md
TEST_F(Pair, StarvedStandbyIsKeptThroughABurstIfItCarriesTheUsualLoad) {
  b_->lag = {.delay = 30ms, .pressed_for = 5s, .is_starved = true, .carries_usual_load = true};
  Run(5s);
  ASSERT_TRUE(AWaitsForB());
  b_->lag.carries_usual_load = false;
  Run(100ms);
  EXPECT_FALSE(AWaitsForB());
}

TEST_F(Pair, StandbyThatIsStarvedForAMomentIsNotBlamedForALongOverload) {
  b_->lag = {.delay = 60ms, .pressed_for = 30s};
  Run(3s);
  b_->lag.is_starved = true;
  Run(1500ms);
  ASSERT_TRUE(AWaitsForB());
  Run(600ms);
  EXPECT_FALSE(AWaitsForB());
}

// journal/bug-slowed-link-chokes-peers.md
TEST_F(Pair, SlowedLinkCostsTheStandbyBeforeACarriersPeerAborts) {
  b_->lag = {.delay = 60ms, .pressed_for = 500ms, .overfull = true, .packets_wait = 390ms};
  Run(10s);
  ASSERT_TRUE(AWaitsForB());
  b_->lag.packets_wait = 410ms;
  Run(100ms);
  EXPECT_FALSE(AWaitsForB());
}

TEST_F(Pair, LargeBatchThatMovesIsAwaitedButNotUntilACarriersPeerAborts) {
  for (; AWaitsForB() && b_->lag.delay < 2s; Run(1ms)) b_->lag.in_transit = b_->lag.delay += 1ms;
  EXPECT_GT(b_->lag.delay, 1000ms);
  EXPECT_LT(b_->lag.delay, 1020ms);
}

class PairWithFallback : public Pair {
 protected:
  PairWithFallback() { a_->config.link_fallback = b_->config.link_fallback = true; }
  // Returns how long the log stood still before B was told to use `network`.
  Duration StallUntilMovedTo(Network network) {
    for (; b_->mate.LogNetwork() != network && b_->lag.delay < 1s; Run(1ms)) b_->lag.delay += 1ms;
    return std::exchange(b_->lag, {.network = network}).delay;
  }
};

TEST_F(PairWithFallback, LogThatStandsStillMovesToTheOtherNetworkLongBeforeTheStandbyIsDropped) {
  EXPECT_LT(StallUntilMovedTo(Network::kManagement), 60ms);
  Run(100ms);
  EXPECT_LT(StallUntilMovedTo(Network::kLink), 60ms);
  EXPECT_TRUE(AWaitsForB());
}

TEST_F(PairWithFallback, LinkThatFailsTheLogAgainIsAvoidedForLonger) {
  std::vector<Duration> detours;
  while (detours.size() < 3) {
    StallUntilMovedTo(Network::kManagement);
    const Instant began = world_.now;
    while (b_->mate.LogNetwork() != Network::kLink) Run(1ms);
    detours.push_back(std::chrono::round<std::chrono::seconds>(world_.now - began));
    b_->lag = {};
  }
  EXPECT_EQ(detours, std::vector<Duration>({1s, 2s, 4s}));
}

TEST_F(PairWithFallback, LogThatStandsStillOnBothNetworksCostsTheStandbyNoLater) {
  for (; AWaitsForB() && b_->lag.delay < 1s; Run(1ms)) b_->lag.delay += 1ms;
  EXPECT_LT(b_->lag.delay, 260ms);
}

TEST_F(PairWithFallback, LogIsGivenTheTimeThatItTakesToMoveBetweenDistantSites) {
  b_->lag.round_trip = 20ms;
  for (; AWaitsForB() && b_->lag.delay < 1s; Run(1ms)) b_->lag.delay += 1ms;
  EXPECT_GT(b_->lag.delay, 350ms);
  EXPECT_LT(b_->lag.delay, 400ms);
}

TEST_F(PairWithFallback, LateLoopOfTheStandbyIsNotBlamedOnTheLink) {
  b_->vouched_for = true;
  b_->running = false;
  for (; b_->lag.delay < 200ms; Run(1ms)) b_->lag.delay += 1ms;
  EXPECT_FALSE(a_->mate.LogAvoids(Network::kLink));
}

}  // namespace
}  // namespace hitless::pair
