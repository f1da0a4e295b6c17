#include "sidecar/succession.h"

#include <gtest/gtest.h>

#include "fake_program.h"

namespace hitless::exec {
namespace {

using Stage = Draining::Stage;

class DrainingTest : public testing::Test {
 protected:
  // Steps each millisecond, as the sidecar does.
  Stage RunFor(Duration time) {
    for (const Instant end = now + time; now < end && draining.stage() < Stage::kFinished;) {
      draining.Step(now += 1ms, facts, program);
    }
    return draining.stage();
  }

  Instant now = Instant(1h);
  Draining draining{now, 1s};
  Draining::Facts facts{.is_clear = true};
  FakeProgram program;
};

TEST_F(DrainingTest, AProgramAtRestIsHandedOverAfterAShortSilence) {
  EXPECT_EQ(RunFor(29ms), Stage::kBacklog);
  EXPECT_EQ(RunFor(1ms), Stage::kFinished);
}

TEST_F(DrainingTest, AProgramThatHasWrittenLessThanItHasReadIsGivenAllItsTime) {
  facts.has_unfinished = true;
  EXPECT_EQ(RunFor(499ms), Stage::kBacklog);
  EXPECT_EQ(RunFor(250ms), Stage::kWithheld);
  EXPECT_EQ(RunFor(280ms), Stage::kLastCall);
  EXPECT_EQ(RunFor(1ms), Stage::kOutOfTime);
}

TEST_F(DrainingTest, ASilentProgramThatRunsHasNotFinished) {
  program.activity = Activity::kRunning;
  EXPECT_EQ(RunFor(900ms), Stage::kLastCall);
  program.activity = Activity::kAtRest;
  EXPECT_EQ(RunFor(1ms), Stage::kFinished);
}

TEST_F(DrainingTest, AnAnswerThatATimerPacesIsWaitedFor) {
  for (int part = 0; part < 3; ++part) {
    facts.last_part = facts.last_stir = now;
    EXPECT_LT(RunFor(240ms), Stage::kFinished);
  }
  EXPECT_EQ(RunFor(20ms), Stage::kFinished);
}

TEST_F(DrainingTest, AProgramWithAContractHasFinishedOnceNoReadIsOpenThoughItNeverRests) {
  facts = {.has_contract = true, .has_unfinished = true};
  program.activity = Activity::kRunning;
  EXPECT_EQ(RunFor(100ms), Stage::kBacklog);
  facts.has_unfinished = false;
  EXPECT_EQ(RunFor(1ms), Stage::kFinished);
}

TEST_F(DrainingTest, AStallOfTheSidecarIsNeitherSilenceNorTime) {
  facts.last_part = now;
  RunFor(1ms);
  now += 5s;
  EXPECT_EQ(RunFor(200ms), Stage::kBacklog);
}

TEST_F(DrainingTest, AStallOfThePairCountsOnlyAfterTenSeconds) {
  facts = {.is_pair_stalled = true};
  EXPECT_EQ(RunFor(10s), Stage::kBacklog);
  EXPECT_EQ(RunFor(2s), Stage::kOutOfTime);
}

TEST_F(DrainingTest, ASenderThatWaitsHasTheBacklogWithheldUnlessARelayNeedsItsAnswers) {
  facts.sender_waits = facts.has_open_requests = true;
  EXPECT_EQ(RunFor(100ms), Stage::kBacklog);
  facts.has_open_requests = false;
  EXPECT_EQ(RunFor(1ms), Stage::kWithheld);
}

TEST_F(DrainingTest, HeartbeatsAreNoStreamThoughTheSidecarIsStarved) {
  facts.has_unfinished = true;
  RunFor(500ms);
  EXPECT_TRUE(draining.IsStream(now + 300ms, 100));
  EXPECT_FALSE(draining.IsStream(now + 300ms, 3));
  EXPECT_FALSE(draining.IsStream(now + 10s, 100));
}

class ReplayingTest : public testing::Test {
 protected:
  bool ServesAfter(Duration time) { return replaying.Step(now += time, facts, program).serves; }

  Instant now = Instant(1h);
  Replaying replaying{10s};
  Replaying::Facts facts{.is_caught_up = true, .awaited = 1};
  FakeProgram program;
};

TEST_F(ReplayingTest, DataWaitsForAReplayThatHasBegun) {
  replaying.OnReplayStep(/*has_replayed=*/true);
  EXPECT_FALSE(ServesAfter(0s));
  EXPECT_FALSE(ServesAfter(1h));
}

TEST_F(ReplayingTest, ALinkThatIsNotAcceptedHoldsDataUpForHalfOfTheTimeSinceTheLastStep) {
  facts.are_all_offered = true;
  EXPECT_FALSE(ServesAfter(0s));
  EXPECT_FALSE(ServesAfter(4s));
  replaying.OnReplayStep(/*has_replayed=*/true);
  EXPECT_FALSE(ServesAfter(0s));
  EXPECT_FALSE(ServesAfter(4s));
  EXPECT_TRUE(ServesAfter(1s));
}

TEST_F(ReplayingTest, DataWaitsUntilTheProgramHasActedOnItsReplays) {
  replaying.OnReplayStep(/*has_replayed=*/true);
  facts = {.is_caught_up = true, .last_stir = now};
  program.activity = Activity::kRunning;
  EXPECT_FALSE(ServesAfter(0s));
  EXPECT_FALSE(ServesAfter(500ms));
  program.activity = Activity::kAtRest;
  EXPECT_TRUE(ServesAfter(1ms));
}

}  // namespace
}  // namespace hitless::exec
