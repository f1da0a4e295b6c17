// What the pair promises while its arbiter is away or only half works, and after a machine has been replaced.

#include "pair_fixture.h"

namespace hitless::pair {
namespace {

// As etcd does once it is over its quota.
class ArbiterThatTakesNoWrites : public Pair {
 protected:
  ArbiterThatTakesNoWrites() {
    a_->swaps_reach_arbiter = b_->swaps_reach_arbiter = false;
    Run(10s);
  }
};

TEST_F(ArbiterThatTakesNoWrites, LeavesThePairUnprotectedOnBothNodes) {
  for (int look = 0; look < 100; ++look, Run(100ms)) {
    ASSERT_EQ(a_->membership.WhyOutOfSync(true), "the arbiter answers reads, but takes no writes");
    ASSERT_EQ(b_->membership.WhyOutOfSync(true), "the arbiter answers reads, but takes no writes");
  }
}

TEST_F(ArbiterThatTakesNoWrites, LetsThePrimaryGoOnWithoutItsStandby) {
  b_->running = false;
  Run(50ms);
  EXPECT_FALSE(AWaitsForB());
}

TEST_F(ArbiterThatTakesNoWrites, ProtectsAgainOnceItDoes) {
  a_->swaps_reach_arbiter = b_->swaps_reach_arbiter = true;
  Run(4s);
  EXPECT_EQ(a_->membership.WhyOutOfSync(true), std::nullopt);
  EXPECT_LT(TimeTakeover(), 50ms);
}

TEST_F(Pair, NodeAtRestAsksTheArbiterOnceAPollWithItsTrials) {
  a_->requests = b_->requests = 0;
  Run(20s);
  EXPECT_LE(std::max(a_->requests, b_->requests), 20);
}

TEST_F(Pair, ArbiterThatTakesOnlyThePrimarysWritesLeavesThePairUnprotected) {
  b_->swaps_reach_arbiter = false;
  Run(10s);
  EXPECT_NE(a_->membership.WhyOutOfSync(true), std::nullopt);
}

TEST_F(Pair, StandbyDoesNotSayProtectedWhileThePrimaryHasLostTheArbiter) {
  ASSERT_EQ(b_->membership.WhyOutOfSync(true), std::nullopt);
  a_->reaches_arbiter = false;
  Run(2s);
  EXPECT_NE(b_->membership.WhyOutOfSync(true), std::nullopt);
}

// The parameter is when, within a poll, the arbiter stands still.
class LateArbiter : public Pair, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, LateArbiter, testing::Range(0, 1000, 100));

TEST_P(LateArbiter, DoesNotCostThePairItsTakeover) {
  Run(GetParam() * 1ms);
  const Lineage lineage = world_.store.record->lineage;
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(950ms);
  a_->running = false;
  Run(50ms);
  b_->reaches_arbiter = true;
  Run(500ms);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
  EXPECT_EQ(world_.store.record->lineage, lineage);
}

class DeathInFailsafeMode : public Pair {
 protected:
  DeathInFailsafeMode() {
    a_->reaches_arbiter = b_->reaches_arbiter = false;
    Run(3s);
    EXPECT_TRUE(b_->membership.in_failsafe_mode());
  }
  void KillPrimaryAndBringBackArbiter() {
    a_->running = false;
    b_->mate.OnHeartbeat(Network::kLink, a_->mate.OurDeathNotice(a_->membership.standby_waited_for()));
    Run(2s);
    b_->reaches_arbiter = true;
    Run(1s);
  }
  const Lineage lineage_ = world_.store.record->lineage;
};

TEST_F(DeathInFailsafeMode, OfAProcessThatNeverWentOnAloneIsFollowedByATakeover) {
  KillPrimaryAndBringBackArbiter();
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
  EXPECT_EQ(world_.store.record->lineage, lineage_);
}

TEST_F(DeathInFailsafeMode, OfOneThatDidIsNot) {
  Flip(b_->heard, 100ms);
  ASSERT_FALSE(AWaitsForB());
  KillPrimaryAndBringBackArbiter();
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
}

// Each hitch makes the nodes ask the arbiter anew, before their last request has timed out.
TEST_P(LateArbiter, ThatIsDeadLeadsToFailsafeModeInTwoSecondsThoughHeartbeatsKeepHitching) {
  Run(GetParam() * 3ms);
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  for (int hitch = 0; hitch < 10; ++hitch) {
    Run(190ms);
    a_->held_up = b_->held_up = true;
    Run(12ms);
    a_->held_up = b_->held_up = false;
  }
  EXPECT_TRUE(b_->membership.in_failsafe_mode());
}

TEST_P(LateArbiter, ThatIsDeadLeadsToFailsafeModeInTwoSeconds) {
  Run(GetParam() * 3ms);
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(2010ms);
  EXPECT_TRUE(b_->membership.in_failsafe_mode());
}

// The primary's machine fails, so there is no death notice: journal/bug-failsafe-mode-after-one-late-read.md
// Fails with: RoleOf(b_)
TEST_F(Pair, KnownBugPrimaryThatDiesDuringALongOutageOfTheArbiterIsTakenOverAfterIt) {
  const Lineage lineage = world_.store.record->lineage;
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(3s);
  a_->running = false;
  Run(50ms);
  b_->reaches_arbiter = true;
  Run(3s);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
  EXPECT_EQ(world_.store.record->lineage, lineage);
}

// The standby freezes and is dropped. The operator replaces it, as the runbook says. Then the old machine wakes, and
// shares nothing with the pair but the arbiter.
class ReplacedStandby : public Pair, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WalAlways, ReplacedStandby, testing::Bool());

TEST_P(ReplacedStandby, ThatWakesChangesNothingAndStops) {
  a_->config.wal_always = GetParam();
  b_->running = false;
  Run(1s);
  const std::unique_ptr<Machine> old = std::exchange(b_, std::make_unique<Machine>(world_, Side::kB));
  Run(1s);
  ASSERT_EQ(a_->membership.primary()->WhyUnprotected(), std::nullopt);
  const Record before = *world_.store.record;

  Machine nowhere(world_, Side::kA);
  nowhere.running = false;
  old->running = true;
  for (const Instant end = world_.now + 2 * old->config.cold_start_after; world_.now < end; Run(1ms)) {
    if (!old->membership.side_is_taken()) Turn(*old, nowhere);
  }
  EXPECT_EQ(world_.store.record->lineage, before.lineage);
  EXPECT_EQ(world_.store.record->primary, before.primary);
  EXPECT_TRUE(old->membership.side_is_taken());
}

// The two machines are cut off from each other, as when the way between two sites fails, and both reach the arbiter
// again after an outage. The parameter lengthens that outage, so that either node may be the first to ask.
class LongOutage : public Pair, public testing::WithParamInterface<int> {
 protected:
  void Part() {
    b_->running = false;  // So the primary wins.
    a_->heard = b_->heard = false;
    Run(500ms);
    b_->running = true;
    Run(2s);
    ASSERT_FALSE(AWaitsForB());
  }
  void EndOutageAndCheck() {
    Run(20s + GetParam() * 1ms);
    a_->reaches_arbiter = b_->reaches_arbiter = true;
    Run(5s);
    EXPECT_EQ(world_.store.record->primary, primary_) << "the lineage of a primary that never stopped was ended";
  }
  const Member primary_ = a_->membership.self();
};
INSTANTIATE_TEST_SUITE_P(, LongOutage, testing::Range(0, 4000, 97));

TEST_P(LongOutage, DoesNotCountAsTheSilenceOfALonePrimary) {
  Part();
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  EndOutageAndCheck();
}

TEST_P(LongOutage, DoesNotCountAsTheSilenceOfAPrimaryThatWentOnInFailsafeMode) {
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(3s);
  Part();
  EndOutageAndCheck();
}

TEST_P(LongOutage, DoesNotCountAsTimeToAnswerAKnock) {
  Part();
  a_->reaches_arbiter = false;
  for (const Instant end = world_.now + 20s; !world_.store.record->knocked && world_.now < end;) Run(1ms);
  b_->reaches_arbiter = false;
  EndOutageAndCheck();
}

// B takes A's dead process for alive for so long that it does not hear the next, which begins another cluster.
TEST_F(Pair, DisplacedNodeFindsARecordThatWasRestoredUnheardInAThirdStore) {
  b_ = std::make_unique<Machine>(world_, Side::kB);
  b_->config.machine = "displaced";
  Run(1s);
  Record restored = *world_.store.record;
  world_.store = {.arbiter = 2};
  a_->swaps_reach_arbiter = false;
  Run(2s);
  ASSERT_TRUE(a_->arbiter.after_reset() && b_->arbiter.after_reset());
  a_->running = false;
  restored.arbiter = 3;
  restored.sequence += 100;
  world_.store = {.arbiter = 3, .revision = 1, .record = restored};
  Run(2s);
  EXPECT_EQ(b_->arbiter.reading(), world_.store);
  EXPECT_TRUE(b_->membership.may_leave());
}

TEST_F(Pair, PrimaryIsNotTakenForRestartedOnTheWordOfItsPredecessor) {
  b_->config.suspect_after = 10s;
  a_ = std::make_unique<Machine>(world_, Side::kA);
  for (const uint64_t store : {2, 3}) {
    Run(1s);
    world_.store = {.arbiter = store};
    Run(3s);
    ASSERT_EQ(RoleOf(a_), Role::kPrimary);
  }
  EXPECT_NE(RoleOf(b_), Role::kPrimary);
  Run(10s);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
}

// A node hears a new process of its mate only once it has given up the last one, and it goes by its own timers for
// that.
TEST_F(Pair, RestartedPrimaryWaitsForAStandbyWithLongerTimers) {
  const Lineage lineage = world_.store.record->lineage;
  b_->config.suspect_after = 10s;
  Run(100ms);
  a_ = std::make_unique<Machine>(world_, Side::kA);
  a_->config.cold_start_after = 3s;
  Run(12s);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
  EXPECT_EQ(world_.store.record->lineage, lineage);
}

TEST_F(Pair, RestartedPrimaryWaitsForTheHeartbeatOfAStandbyThatSendsFew) {
  const Lineage lineage = world_.store.record->lineage;
  b_->config.suspect_after = 3s;
  Run(100ms);
  b_->config.heartbeat_interval = 1s;
  a_ = std::make_unique<Machine>(world_, Side::kA);
  a_->config.arbiter_poll = a_->config.arbiter_timeout = 10ms;
  a_->config.cold_start_after = 600ms;
  Run(6s);
  EXPECT_EQ(world_.store.record->lineage, lineage);
}

TEST_F(Pair, RestartedStandbyDoesNotTakeItsPredecessorForAnotherMachine) {
  a_->config.suspect_after = a_->config.slow_standby = 5s;
  Run(100ms);
  b_->running = false;  // Its power fails, so its connection stays open.
  Machine next(world_, Side::kB);
  for (const Instant end = world_.now + 7s; world_.now < end; Run(1ms)) {
    next.mate.OnHeartbeat(Network::kLink, a_->last_heartbeat);
    Turn(next, *a_);
    ASSERT_FALSE(next.membership.side_is_taken());
  }
  EXPECT_EQ(next.membership.role(), Role::kCatchingUp);
}

// Its file names another arbiter than the primary's does, so it could never take over.
TEST(Arbiter, StaysResetWhileTheMateTellsOfWritesToAnotherStore) {
  World world;
  Machine standby(world, Side::kB);
  const auto run = [&](Duration duration) {
    for (const Instant end = world.now + duration; world.now < end; standby.watch.Advance(world.now += 1ms)) {
      while (const auto request = standby.arbiter.PollRequest()) standby.arbiter.OnReply({request->id, world.store});
    }
  };
  run(1ms);
  for (uint64_t renewal = 1; renewal < 5; ++renewal) {
    standby.arbiter.Learn({2, renewal, Record{.sequence = renewal, .arbiter = 2}});
    if (renewal == 1) run(20ms);
    EXPECT_TRUE(standby.arbiter.lost()) << renewal;
    run(1100ms);
  }
}

class ResetArbiter : public Pair {
 protected:
  // A is paused as the first swap lands that lets B take over in the present store, and never hears the answer.
  void PausePrimaryOnceStandbyIsNamed() {
    a_->swaps_reach_arbiter = false;
    for (const Instant end = world_.now + 1s; world_.now < end; Run(1ms)) {
      world_.Apply(a_->delayed.back());
      if (world_.store.record && world_.store.record->standby) break;
      a_->arbiter.OnReply({a_->delayed.back().id, world_.store});
    }
    a_->swaps_reach_arbiter = true;
    a_->running = false;
  }
};

// The primary restores the record, and before it hears that this has worked, the store is lost again.
class ArbiterResetTwice : public ResetArbiter {
 protected:
  ArbiterResetTwice() {
    a_->swaps_reach_arbiter = false;
    world_.store = {.arbiter = 2};
    while (a_->delayed.empty() || a_->delayed.back().expected.arbiter != 2) Run(1ms);
    world_.Apply(a_->delayed.back());
    a_->arbiter.OnReply({a_->delayed.back().id});
    a_->swaps_reach_arbiter = true;
  }
};

TEST_F(ArbiterResetTwice, IsNotRestoredOnWhatTheStandbySaidBeforeItTookOver) {
  PausePrimaryOnceStandbyIsNamed();
  Run(2s);
  ASSERT_EQ(RoleOf(b_), Role::kPrimary);

  world_.store = {.arbiter = 3};
  a_->heard = b_->heard = false;
  a_->running = true;
  Run(2s);
  EXPECT_EQ(world_.store.record, std::nullopt);
  EXPECT_TRUE(RoleOf(a_) != Role::kPrimary || AWaitsForB()) << "two primaries serve one lineage";
}

// As when the record alone is deleted from etcd twice: the store looks just as it did.
TEST_F(ArbiterResetTwice, UnderOneIdentityIsNotRestoredOnTheFirstAgreement) {
  PausePrimaryOnceStandbyIsNamed();
  Run(500ms);
  ASSERT_EQ(RoleOf(b_), Role::kPrimary);

  world_.store = {.arbiter = 2};
  a_->heard = b_->heard = false;
  a_->running = true;
  Run(2s);
  EXPECT_EQ(world_.store.record, std::nullopt);
  EXPECT_TRUE(RoleOf(a_) != Role::kPrimary || AWaitsForB()) << "two primaries serve one lineage";
}

TEST_F(ArbiterResetTwice, LeavesNoRestorationInTheSecondStoreThatTheStandbyWouldBelieve) {
  const Reading second = std::exchange(world_.store, {.arbiter = 3});
  a_->swaps_reach_arbiter = false;
  while (a_->delayed.back().expected.arbiter != 3) Run(1ms);
  world_.Apply(a_->delayed.back());
  a_->swaps_reach_arbiter = true;
  b_->running = a_->heard = b_->heard = false;
  Run(1s);
  ASSERT_FALSE(AWaitsForB());

  world_.store = second;
  b_->running = true;
  Run(5s);
  EXPECT_EQ(RoleOf(b_), Role::kStandby) << "two primaries serve one lineage";
}

TEST_F(ArbiterResetTwice, LeavesNoRestorationInTheSecondStoreThatThePrimaryWouldBelieve) {
  const Reading second = std::exchange(world_.store, {.arbiter = 3});
  a_->swaps_reach_arbiter = false;
  while (a_->delayed.back().expected.arbiter != 3) Run(1ms);
  world_.Apply(a_->delayed.back());
  PausePrimaryOnceStandbyIsNamed();
  a_->heard = b_->heard = false;
  Run(1s);
  ASSERT_EQ(RoleOf(b_), Role::kPrimary);

  world_.store = second;
  a_->running = true;
  Run(5s);
  EXPECT_TRUE(RoleOf(a_) != Role::kPrimary || AWaitsForB()) << "two primaries serve one lineage";
}

// The standby's last answer from the second store may arrive after it has agreed to restore the third.
TEST_F(ArbiterResetTwice, GetsALaterRecordThanTheLostStoreMayHaveHad) {
  const Reading lost = std::exchange(world_.store, {.arbiter = 3});
  b_->reaches_arbiter = false;
  for (const Instant end = world_.now + 1s; !world_.store.record && world_.now < end;) Run(1ms);
  ASSERT_TRUE(world_.store.record);
  EXPECT_GT(world_.store.record->sequence, lost.record->sequence);
}

// The arbiter is started on an empty folder by mistake, and then on its own again.
class ArbiterThatReturns : public ResetArbiter {
 protected:
  ArbiterThatReturns() {
    a_->swaps_reach_arbiter = false;
    world_.store = {.arbiter = 2};
    while (a_->delayed.empty() || a_->delayed.back().expected.arbiter != 2) Run(1ms);
    a_->swaps_reach_arbiter = true;
  }
  const Reading former_ = world_.store;
};

TEST_F(ArbiterThatReturns, IsNotBelievedByAStandbyThatHadAgreedToARestoration) {
  world_.Apply(a_->delayed.back());
  b_->running = false;
  Run(1s);
  ASSERT_FALSE(AWaitsForB());

  world_.store = former_;
  a_->heard = b_->heard = false;
  b_->running = true;
  Run(5s);
  EXPECT_EQ(RoleOf(b_), Role::kStandby) << "two primaries serve one lineage";

  a_->heard = b_->heard = true;
  Run(5s);
  EXPECT_EQ(RoleOf(a_), Role::kPrimary);
  EXPECT_EQ(a_->membership.WhyOutOfSync(true), std::nullopt);
  EXPECT_EQ(world_.store.record->lineage, former_.record->lineage);
}

TEST_F(ArbiterThatReturns, IsNotBelievedOnTheWordOfThePrimarysNextProcess) {
  world_.Apply(a_->delayed.back());
  b_->running = false;
  Run(1s);
  world_.store = former_;
  a_ = std::make_unique<Machine>(world_, Side::kA);
  while (!world_.store.record->knocked) Run(1ms);
  b_->running = true;
  Run(2s);
  EXPECT_FALSE(RoleOf(b_) == Role::kPrimary && world_.store.record->lineage == former_.record->lineage);
}

TEST_F(ArbiterThatReturns, GetsALineageFromTheStandbyToWhichThePrimaryYields) {
  world_.Apply(a_->delayed.back());
  b_->running = a_->heard = b_->heard = false;
  Run(40s);
  world_.store = former_;
  b_->running = true;
  Run(40s);
  EXPECT_NE(RoleOf(a_), Role::kPrimary);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

// A standby of version c223497 is not bound by its agreement.
TEST_F(ArbiterThatReturns, IsBelievedByThePrimaryOnceItsStandbyDoes) {
  world_.store = former_;
  b_->arbiter.Accept({.arbiter = 2});
  b_->arbiter.Accept(former_);
  Run(1s);
  EXPECT_EQ(a_->membership.WhyOutOfSync(true), std::nullopt);
  EXPECT_EQ(world_.store.record->lineage, former_.record->lineage);
}

TEST_F(ArbiterThatReturns, IsBelievedWhenThePrimaryHasRenewedTheRecordThere) {
  world_.store = former_;
  b_->running = false;
  ++world_.store.revision;
  ++world_.store.record->sequence;
  a_->arbiter.Learn(world_.store);
  Run(5ms);
  b_->running = true;
  Run(1s);
  EXPECT_EQ(b_->membership.WhyOutOfSync(true), std::nullopt);
}

TEST_F(ArbiterThatReturns, IsBelievedAgainOnceThePrimaryBelievesIt) {
  world_.store = former_;
  Run(1s);
  EXPECT_EQ(b_->membership.WhyOutOfSync(true), std::nullopt);
  EXPECT_LT(TimeTakeover(), 50ms);
}

// One ordinary wipe. The restoration lands, and the arbiter is away for a while before it has answered.
TEST_F(Pair, RestorationThatLandedUnheardOutlivesARestartOfTheStandby) {
  const Member primary = a_->membership.self();
  a_->swaps_reach_arbiter = false;
  world_.store = {.arbiter = 2};
  while (a_->delayed.empty() || a_->delayed.back().expected.arbiter != 2) Run(1ms);
  world_.Apply(a_->delayed.back());
  b_ = std::make_unique<Machine>(world_, Side::kB);
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(2s);
  a_->swaps_reach_arbiter = a_->reaches_arbiter = b_->reaches_arbiter = true;
  Run(5s);
  EXPECT_EQ(world_.store.record.value().primary, primary) << "the lineage has ended";
  EXPECT_EQ(a_->membership.WhyOutOfSync(true), std::nullopt);
}

TEST_F(ArbiterThatReturns, KeepsTheLineageIfTheStandbysNextProcessFindsTheResetFirst) {
  const Member primary = a_->membership.self();
  world_.Apply(a_->delayed.back());
  b_ = std::make_unique<Machine>(world_, Side::kB);
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(500ms);
  b_->reaches_arbiter = true;
  Run(2s);
  a_->reaches_arbiter = true;
  Run(5s);
  EXPECT_EQ(world_.store.record.value().primary, primary) << "the lineage has ended";
}

// The standby alone has seen a reset, and said so. That did not bind it.
TEST_F(Pair, ArbiterIsNotRestoredOnWhatTheStandbySaidOfAnEarlierReset) {
  const Reading former = std::exchange(world_.store, {.arbiter = 2});
  b_->arbiter.ReadSoon();
  Run(20ms);
  ASSERT_TRUE(a_->mate.node_status().arbiter_was_reset);
  a_->running = a_->heard = b_->heard = false;
  world_.store = former;
  Run(500ms);
  ASSERT_EQ(RoleOf(b_), Role::kPrimary);

  world_.store = {.arbiter = 3};
  a_->running = true;
  a_->arbiter.ReadSoon();
  Run(2s);
  EXPECT_TRUE(RoleOf(a_) != Role::kPrimary || AWaitsForB()) << "two primaries serve one lineage";
}

// The primary is paused before it hears that the new store names its standby, which takes over there.
class ArbiterThatReturnsToThePrimary : public ArbiterThatReturns {
 protected:
  ArbiterThatReturnsToThePrimary() {
    PausePrimaryOnceStandbyIsNamed();
    Run(500ms);
    EXPECT_EQ(RoleOf(b_), Role::kPrimary);
    world_.store = former_;
  }
  void ExpectProtectionUnder(const Machine& primary) {
    for (const Machine* each : {a_.get(), b_.get()}) EXPECT_EQ(each->membership.WhyOutOfSync(true), std::nullopt);
    EXPECT_EQ(world_.store.record.value().primary, primary.membership.self());
  }
};

TEST_F(ArbiterThatReturnsToThePrimary, IsNotBelieved) {
  a_->heard = b_->heard = false;
  a_->running = true;
  Run(5s);
  EXPECT_TRUE(RoleOf(a_) != Role::kPrimary || AWaitsForB()) << "two primaries serve one lineage";

  a_->heard = b_->heard = true;
  Run(5s);
  ExpectProtectionUnder(*b_);
  EXPECT_EQ(world_.store.record->lineage, former_.record->lineage);
}

TEST_F(ArbiterThatReturnsToThePrimary, IsNotBelievedOnTheWordOfTheStandbysNextProcess) {
  b_ = std::make_unique<Machine>(world_, Side::kB);
  const Member stale = a_->membership.self();
  a_->running = true;
  Run(40s);
  EXPECT_NE(world_.store.record.value().primary, stale) << "what the standby served is undone";
  ExpectProtectionUnder(RoleOf(a_) == Role::kPrimary ? *a_ : *b_);
}

TEST_F(ArbiterThatReturnsToThePrimary, IsNotBelievedIfTheStandbysNextProcessIsHeardFirst) {
  b_ = std::make_unique<Machine>(world_, Side::kB);
  const Member stale = a_->membership.self();
  a_->running = true;
  a_->reaches_arbiter = b_->reaches_arbiter = false;
  Run(2s);
  a_->reaches_arbiter = b_->reaches_arbiter = true;
  Run(40s);
  EXPECT_NE(world_.store.record.value().primary, stale) << "what the standby served is undone";
  ExpectProtectionUnder(RoleOf(a_) == Role::kPrimary ? *a_ : *b_);
}

// Only the note knows that there was another store. WalAfterARestoration shows that a real one does.
TEST_F(ArbiterThatReturnsToThePrimary, IsNotBelievedAfterBothHaveRestarted) {
  const Record& record = *former_.record;
  const uint64_t home = a_->arbiter.record()->home();
  a_ = std::make_unique<Machine>(world_, Side::kA);
  b_ = std::make_unique<Machine>(world_, Side::kB);
  a_->revealed = {.lineage = record.lineage, .home = home, .self = record.primary.incarnation};
  a_->membership.Inherit({record.lineage, record.epoch, /*from_wal=*/true, true, home, LogStamp{record.epoch}});
  Run(5s);
  EXPECT_NE(world_.store.record->reason, Reason::kResumed) << "what the standby served is undone";
}

// It has yet to agree again, and the store that has the restoration may come back once more.
TEST_F(ArbiterThatReturns, AndGoesAgainLeavesOnePrimary) {
  world_.Apply(a_->delayed.back());
  const Reading restored = std::exchange(world_.store, former_);
  b_->running = false;
  Run(1s);
  world_.store = restored;
  a_->heard = b_->heard = a_->reaches_arbiter = false;
  b_->running = true;
  Run(5s);
  EXPECT_TRUE(RoleOf(b_) != Role::kPrimary || AWaitsForB()) << "two primaries serve one lineage";
}

TEST_F(ArbiterThatReturns, AndGoesAgainAfterATakeoverThereLeavesOnePrimary) {
  world_.Apply(a_->delayed.back());
  const Reading restored = std::exchange(world_.store, former_);
  b_->arbiter.Accept({.arbiter = 2});  // As one of version c223497, it is not bound.
  b_->arbiter.Accept(former_);
  a_->swaps_reach_arbiter = false;
  Run(500ms);
  a_->running = a_->heard = b_->heard = false;
  Run(500ms);
  ASSERT_EQ(RoleOf(b_), Role::kPrimary);

  world_.store = restored;
  a_->running = a_->swaps_reach_arbiter = true;
  for (const Instant end = world_.now + 5s; world_.now < end;) {
    Run(1ms);
    const bool goes_on = RoleOf(a_) == Role::kPrimary && a_->membership.term().lineage == former_.record->lineage;
    ASSERT_TRUE(!goes_on || AWaitsForB()) << "two primaries serve one lineage";
    ASSERT_TRUE(RoleOf(a_) != Role::kPrimary || AWaitsForB() || RoleOf(b_) != Role::kPrimary);
  }
}

// A lone primary goes back to the former store, while its mate has read the restoration and knocked on it.
TEST_F(Pair, MateThatHoldsADisownedRestorationIsAdmitted) {
  b_->holds_released = false;
  Flip(b_->running, 500ms);
  b_->heard_on_link = false;
  Run(500ms);
  const Reading former = std::exchange(world_.store, {.arbiter = 2});
  a_->swaps_reach_arbiter = false;
  while (a_->delayed.empty() || a_->delayed.back().expected.arbiter != 2) Run(1ms);
  world_.Apply(a_->delayed.back());
  a_->running = a_->heard = b_->heard = false;
  while (!world_.store.record->knocked) Run(1ms);

  world_.store = former;
  a_->running = a_->swaps_reach_arbiter = true;
  Run(500ms);
  a_->heard = b_->heard = b_->heard_on_link = b_->holds_released = true;
  Run(500ms);
  EXPECT_EQ(RoleOf(b_), Role::kStandby);
}

// The standby's next process knows nothing of the restoration, and cannot hear the primary.
TEST_F(ArbiterThatReturns, HasTheLineageEndedForGood) {
  b_->running = a_->heard = false;
  world_.Apply(a_->delayed.back());
  Run(40s);
  world_.store = former_;
  b_ = std::make_unique<Machine>(world_, Side::kB);
  b_->heard = false;
  Run(20s);
  ASSERT_EQ(RoleOf(b_), Role::kPrimary);
  a_->heard = b_->heard = true;
  Run(5s);
  EXPECT_NE(world_.store.record->lineage, former_.record->lineage);
  EXPECT_EQ(RoleOf(a_), Role::kStandby);
}

// Whichever store then comes back, the primary may go on: nobody can have taken over by a try that it has not heard of.
TEST_F(ArbiterThatReturns, LetsNobodyTakeOverByARestoration) {
  world_.Apply(a_->delayed.back());
  a_->running = false;
  Run(2s);
  EXPECT_NE(RoleOf(b_), Role::kPrimary);
}

// The first try is held up on its way while a second lands.
TEST_F(ArbiterThatReturns, EmptyUnderOneIdentityTakesNoSecondRestoration) {
  const ArbiterRequest first = a_->delayed.back();
  while (!world_.store.record) Run(1ms);
  b_->running = a_->heard = b_->heard = false;
  Run(1s);
  EXPECT_FALSE(AWaitsForB());

  world_.store = {.arbiter = 2};
  world_.Apply(first);
  b_->running = true;
  for (int look = 0; look < 50; ++look, Run(100ms))
    ASSERT_FALSE(RoleOf(a_) == Role::kPrimary && RoleOf(b_) == Role::kPrimary) << "two primaries serve one lineage";
}

// As `etcdctl put` does with what `etcdctl get` printed.
TEST_F(Pair, RecordThatWasWrittenAgainUnchangedCanStillBeSwapped) {
  ++world_.store.revision;
  Run(3s);
  EXPECT_LT(TimeTakeover(), 50ms);
}

TEST_F(Pair, RecordThatWasWrittenAgainIsRestoredWithAMateThatNeverSawTheOriginal) {
  b_->running = false;
  Run(500ms);
  ++world_.store.revision;
  Run(3s);
  b_ = std::make_unique<Machine>(world_, Side::kB);
  Run(3s);
  EXPECT_EQ(a_->membership.WhyOutOfSync(true), std::nullopt);
  EXPECT_LT(TimeTakeover(), 50ms);
}

}  // namespace
}  // namespace hitless::pair
