#include "pair_fixture.h"

namespace hitless::pair {
namespace {

// The parameter is the machine that is given the other arbiter first. A is the primary.
class AnotherArbiter : public Pair, public testing::WithParamInterface<Side> {
 protected:
  std::unique_ptr<Machine>& first() { return GetParam() == Side::kA ? a_ : b_; }
  std::unique_ptr<Machine>& second() { return GetParam() == Side::kA ? b_ : a_; }
  void Reload(Machine& machine) { machine.membership.arbiter_move().Offer(world_.other_store.arbiter); }
  void RestartFirst() {
    first() = std::make_unique<Machine>(world_, GetParam());
    first()->asks_other_store = true;
  }
  bool Speaks(const Machine& machine) const {
    return machine.membership.primary() && machine.membership.fence() > world_.now;
  }
  void CutAndExpectOnePrimary() {
    a_->heard = b_->heard = false;
    Run(40s);
    EXPECT_NE(Speaks(*a_), Speaks(*b_));
    EXPECT_FALSE(world_.other_store.record);
  }

  const Lineage lineage_ = world_.store.record->lineage;
};
INSTANTIATE_TEST_SUITE_P(, AnotherArbiter, testing::ValuesIn(kSides));

TEST_P(AnotherArbiter, OnOneMachineAndACutMakeNoSecondPrimary) {
  Reload(*first());
  CutAndExpectOnePrimary();
}

TEST_P(AnotherArbiter, OnOneMachineLeavesEitherFailureHitless) {
  Reload(*first());
  Run(5s);
  for (const Machine* each : {a_.get(), b_.get()}) EXPECT_NE(each->membership.WhyOutOfSync(true), std::nullopt);
  second()->running = false;
  Run(50ms);
  EXPECT_TRUE(Speaks(*first()));
  EXPECT_EQ(world_.store.record->lineage, lineage_);
}

TEST_P(AnotherArbiter, OnBothGetsTheRecord) {
  Reload(*first());
  Run(1s);
  Reload(*second());
  Run(100ms);
  for (const Machine* each : {a_.get(), b_.get()}) EXPECT_EQ(each->membership.WhyOutOfSync(true), std::nullopt);
  EXPECT_LT(TimeTakeover(), 50ms);
  EXPECT_EQ(world_.other_store.record.value().lineage, lineage_);
}

TEST_P(AnotherArbiter, OfWhichOnlyOneHearsThatBothAreReadyMakesNoSecondPrimary) {
  Reload(*second());
  Run(100ms);
  Reload(*first());
  CutAndExpectOnePrimary();
  EXPECT_NE(a_->asks_other_store, b_->asks_other_store);
}

TEST_P(AnotherArbiter, ThatOneAsksBecauseItHasLostTheFormerMakesNoSecondPrimary) {
  first()->reaches_arbiter = false;
  Reload(*first());
  Run(4s);
  ASSERT_TRUE(first()->asks_other_store);
  first()->reaches_arbiter = true;
  CutAndExpectOnePrimary();
}

TEST_P(AnotherArbiter, ByARestartAndThenACutMakeNoSecondPrimary) {
  RestartFirst();
  Run(3s);
  CutAndExpectOnePrimary();
}

TEST_P(AnotherArbiter, ByARestartDuringACutMakesNoSecondPrimary) {
  RestartFirst();
  first()->membership.arbiter_move().Recall(world_.store.arbiter, true);
  CutAndExpectOnePrimary();
}

TEST_P(AnotherArbiter, ByARestartOfBothGetsANewRecord) {
  RestartFirst();
  second() = std::make_unique<Machine>(world_, Other(GetParam()));
  second()->asks_other_store = true;
  for (Machine* each : {a_.get(), b_.get()}) each->membership.arbiter_move().Recall(world_.store.arbiter, true);
  Run(3s);
  for (const Machine* each : {a_.get(), b_.get()}) {
    EXPECT_EQ(each->membership.WhyOutOfSync(true), std::nullopt);
    EXPECT_TRUE(each->membership.arbiter_move().settled());
  }
}

TEST_F(Pair, LastWordOfAMateThatSendsFewHeartbeatsIsNoSignOfAnotherArbiter) {
  for (Machine* each : {a_.get(), b_.get()}) each->config.suspect_after = 5s;
  Run(100ms);
  a_->config.heartbeat_interval = 1500ms;
  Run(100ms);
  a_->running = false;
  world_.store = {.arbiter = 2};
  Run(40s);
  EXPECT_EQ(RoleOf(b_), Role::kPrimary);
}

TEST_P(AnotherArbiter, ByAReloadOfANodeThatHasStartedDuringACutMakesNoSecondPrimary) {
  a_->heard = b_->heard = false;
  first() = std::make_unique<Machine>(world_, GetParam());
  first()->heard = first()->reaches_arbiter = false;
  first()->membership.arbiter_move().Recall(world_.store.arbiter, false);
  Run(1s);
  Reload(*first());
  Run(1ms);
  first()->reaches_arbiter = true;
  CutAndExpectOnePrimary();
}

TEST_P(AnotherArbiter, ByARestartBesideAMateThatHasYetToReadTheFormerBeginsNothing) {
  RestartFirst();
  first()->membership.arbiter_move().Recall(world_.store.arbiter, true);
  second() = std::make_unique<Machine>(world_, Other(GetParam()));
  second()->reaches_arbiter = false;
  Run(2s);
  second()->reaches_arbiter = true;
  Run(40s);
  EXPECT_FALSE(Speaks(*a_) && Speaks(*b_));
  EXPECT_FALSE(world_.other_store.record);
  Reload(*second());
  Run(5s);
  for (const Machine* each : {a_.get(), b_.get()}) EXPECT_EQ(each->membership.WhyOutOfSync(true), std::nullopt);
}

TEST_P(AnotherArbiter, ThatIsWipedAfterTheMoveLeavesTheSurvivorItsColdStart) {
  Reload(*first());
  Reload(*second());
  Run(2s);
  world_.other_store = {.arbiter = 100};
  first()->running = false;
  Run(40s);
  EXPECT_TRUE(Speaks(*second()));
}

TEST_P(AnotherArbiter, ThatIsTakenBackLeavesThePairProtected) {
  Reload(*first());
  Run(2s);
  first()->membership.arbiter_move().Offer(world_.store.arbiter);
  Run(1ms);
  first()->asks_other_store = false;
  Run(2s);
  for (const Machine* each : {a_.get(), b_.get()}) EXPECT_EQ(each->membership.WhyOutOfSync(true), std::nullopt);
}

TEST_P(AnotherArbiter, OnAnEmptyDiskDuringACutMakesNoSecondPrimary) {
  RestartFirst();
  first()->membership.arbiter_move().RecallNothing();
  CutAndExpectOnePrimary();
}

TEST_P(AnotherArbiter, ByARestartGetsTheRecordWhenTheMateIsReloaded) {
  RestartFirst();
  Run(5s);
  Reload(*second());
  Run(3s);
  EXPECT_EQ(second()->membership.WhyOutOfSync(true), std::nullopt);
  EXPECT_EQ(world_.other_store.record.value().lineage, lineage_);
}

}  // namespace
}  // namespace hitless::pair
