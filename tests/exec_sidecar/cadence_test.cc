#include "sidecar/cadence.h"

#include <gtest/gtest.h>

#include "fake_program.h"

namespace hitless::exec {
namespace {

using Commit = Cadence::Commit;

class CadenceTest : public testing::Test {
 protected:
  void FeedBatch() { cadence.OnFed(now, cadence.Allowance(now), /*more_waits=*/true); }

  // Asks whenever the cadence is due, until it commits or that time has passed.
  Commit RunFor(Duration time) {
    for (const Instant end = now + time;;) {
      const Cadence::Decision decision = cadence.Decide(now, pending, program);
      if (decision.commit != Commit::kNone) {
        cadence.OnCommitted(decision.commit);
        pending.has_output = false;
        pending.deadline = kNever;
        return decision.commit;
      }
      if (now == end) return Commit::kNone;
      now = std::min(decision.due, end);
    }
  }

  void StepWithEffect() {
    FeedBatch();
    pending.deadline = now;
    ASSERT_EQ(RunFor(0s), Commit::kDoubtful);
    ASSERT_EQ(RunFor(1ms), Commit::kClean);
  }

  // Each thread waits for the pair once for so many of its messages. Returns how many round trips the step takes.
  size_t StepWithWaits(size_t threads, size_t messages_a_wait = 1) {
    size_t waits = std::max<size_t>(cadence.Allowance(now) / messages_a_wait, 1), round_trips = 0;
    FeedBatch();
    for (; waits != 0; ++round_trips) {
      for (size_t waiters = 1; waiters <= threads && waits != 0; ++waiters, --waits) cadence.OnWait(waiters);
      pending.deadline = now;
      EXPECT_EQ(RunFor(0s), Commit::kDoubtful);
      cadence.OnStir(now += 1ms);
    }
    EXPECT_EQ(RunFor(1ms), Commit::kClean);
    return round_trips;
  }

  Instant now = Instant(1h);
  Cadence cadence;
  Cadence::Pending pending;
  FakeProgram program;
};

TEST_F(CadenceTest, WritesThatFollowNoReadAreCommittedAtOnce) {
  program.activity = Activity::kRunning;
  pending.has_output = true;
  EXPECT_EQ(RunFor(0s), Commit::kClean);
}

TEST_F(CadenceTest, InputAndOutputWaitUntilTheProgramRests) {
  FeedBatch();
  program.activity = Activity::kRunning;
  pending.has_output = true;
  EXPECT_EQ(RunFor(90ms), Commit::kNone);
  EXPECT_EQ(cadence.Allowance(now), 0U);
  program.activity = Activity::kAtRest;
  EXPECT_EQ(RunFor(2ms), Commit::kClean);
  EXPECT_NE(cadence.Allowance(now), 0U);
}

TEST_F(CadenceTest, ARestCountsOnlyIfTheNextTurnBringsNothing) {
  cadence.OnFed(now, 1, /*more_waits=*/false);
  now += 100us;
  const Cadence::Decision look = cadence.Decide(now, pending, program);
  EXPECT_EQ(look.commit, Commit::kNone);
  EXPECT_EQ(look.due, now);
  EXPECT_EQ(cadence.Allowance(now), 0U);
  cadence.OnStir(now);
  program.activity = Activity::kRunning;
  EXPECT_EQ(RunFor(1ms), Commit::kNone);
}

TEST_F(CadenceTest, AnEffectDoesNotWaitForARest) {
  FeedBatch();
  program.activity = Activity::kAllAtWork;
  pending.deadline = now;
  EXPECT_EQ(RunFor(0s), Commit::kDoubtful);
}

TEST_F(CadenceTest, AThreadThatSleepsOverItsMessagePutsNothingInDoubtUntilItWrites) {
  FeedBatch();
  program.activity = Activity::kAllAtWork;
  EXPECT_EQ(RunFor(10s), Commit::kNone);
  pending.has_output = true;
  EXPECT_EQ(RunFor(0s), Commit::kDoubtful);
}

TEST_F(CadenceTest, ASleeperHoldsUpOutputAndOtherThreadsForTwoMilliseconds) {
  FeedBatch();
  program.activity = Activity::kSomeAtWork;
  pending.has_output = true;
  EXPECT_EQ(RunFor(1900us), Commit::kNone);
  EXPECT_EQ(cadence.Allowance(now), 0U);
  EXPECT_EQ(RunFor(1ms), Commit::kDoubtful);
  EXPECT_NE(cadence.Allowance(now), 0U);
}

TEST_F(CadenceTest, AProgramWhoseOnlyThreadIsAtWorkIsGivenNoBacklog) {
  FeedBatch();
  program.activity = Activity::kAllAtWork;
  RunFor(90ms);
  EXPECT_EQ(cadence.Allowance(now), 0U);
}

TEST_F(CadenceTest, AProgramThatNeverRestsIsHeldUpLongOnlyOnce) {
  FeedBatch();
  program.activity = Activity::kRunning;
  RunFor(102ms);
  Duration held{}, longest_hold{};
  for (int step = 0; step < 10000; ++step) {
    RunFor(100us);
    held = cadence.Allowance(now) == 0 ? held + 100us : 0s;
    longest_hold = std::max(longest_hold, held);
    pending.has_output = true;
    ASSERT_EQ(RunFor(0s), Commit::kDoubtful);
    cadence.OnStir(now);
  }
  EXPECT_GT(longest_hold, 0s) << "It must be given a chance to rest.";
  EXPECT_LE(longest_hold, 6ms);
}

TEST_F(CadenceTest, ASleepingProgramThatQueuesForAFullPeerIsNotAtRest) {
  FeedBatch();
  pending.may_rest = false;
  pending.has_output = true;
  EXPECT_EQ(RunFor(5ms), Commit::kDoubtful);
  EXPECT_EQ(RunFor(1s), Commit::kNone);
  pending.may_rest = true;
  EXPECT_EQ(RunFor(100ms), Commit::kClean);
}

TEST_F(CadenceTest, NothingOfADyingProgramIsCommitted) {
  FeedBatch();
  program.activity = Activity::kDying;
  pending.has_output = true;
  EXPECT_EQ(RunFor(5s), Commit::kNone);
}

TEST_F(CadenceTest, AWaitForThePairIsNoRest) {
  FeedBatch();
  pending.awaits_pair = true;
  EXPECT_EQ(RunFor(5s), Commit::kNone);
}

TEST_F(CadenceTest, AReaderThatWaitsForThePairIsGivenNoBacklog) {
  FeedBatch();
  program.activity = Activity::kAllAtWork;
  pending.awaits_pair = true;
  RunFor(90ms);
  EXPECT_EQ(cadence.Allowance(now), 0U);
}

TEST_F(CadenceTest, AStallOfThePairPutsNoMoreInDoubt) {
  FeedBatch();
  program.activity = Activity::kAllAtWork;
  pending.awaits_pair = pending.is_pair_stalled = true;
  RunFor(1s);
  EXPECT_EQ(cadence.Allowance(now), 0U);
}

TEST_F(CadenceTest, AThreadThatHasOneEffectAfterAnotherStarvesNoReader) {
  FeedBatch();
  pending.awaits_pair = true;
  int starved = 0;
  for (int effect = 0; effect < 1000; ++effect) {
    pending.deadline = now;
    ASSERT_EQ(RunFor(0s), Commit::kDoubtful);
    RunFor(1ms);
    starved += cadence.Allowance(now) == 0 ? 1 : 0;
  }
  EXPECT_LT(starved, 50);
}

TEST_F(CadenceTest, TheBatchGrowsWithCleanStepsAndShrinksWithEffects) {
  EXPECT_EQ(cadence.Allowance(now), Cadence::kSmallestBatch);
  for (int step = 0; step < 12; ++step) {
    FeedBatch();
    ASSERT_EQ(RunFor(1ms), Commit::kClean);
  }
  EXPECT_EQ(cadence.Allowance(now), Cadence::kLargestBatch);
  for (int step = 0; step < 12; ++step) StepWithEffect();
  EXPECT_EQ(cadence.Allowance(now), Cadence::kSmallestBatch);
}

TEST_F(CadenceTest, ALargeBatchIsGivenLongerBeforeItIsPutInDoubt) {
  for (int step = 0; step < 12; ++step) {
    FeedBatch();
    ASSERT_EQ(RunFor(1ms), Commit::kClean);
  }
  FeedBatch();
  program.activity = Activity::kRunning;
  pending.has_output = true;
  EXPECT_EQ(RunFor(800ms), Commit::kNone);
  EXPECT_EQ(RunFor(200ms), Commit::kDoubtful);
}

TEST_F(CadenceTest, ThreadsThatWaitForThePairTogetherAreEachGivenABatch) {
  constexpr size_t kThreads = 400;
  for (int step = 0; step < 7; ++step) StepWithWaits(kThreads);
  for (int step = 0; step < 20; ++step) {
    EXPECT_EQ(cadence.Allowance(now), kThreads * Cadence::kSmallestBatch);
    EXPECT_FALSE(cadence.allows_backlog());
    EXPECT_EQ(StepWithWaits(kThreads), 3U);
  }
}

TEST_F(CadenceTest, OneThreadWithAnEffectForEachMessageNeverHasMoreThanThreeInDoubt) {
  for (int step = 0; step < 20; ++step) {
    EXPECT_EQ(cadence.Allowance(now), 3U);
    StepWithWaits(1);
  }
}

TEST_F(CadenceTest, UnderTheContractRestAThreadHasAtMostOneFinishedMessageInDoubt) {
  cadence = Cadence(/*rests_between_effects=*/true);
  for (int step = 0; step < 20; ++step) {
    EXPECT_LE(cadence.Allowance(now), 2U);
    StepWithWaits(1);
  }
  for (int step = 0; step < 12; ++step) StepWithWaits(400);
  EXPECT_GE(cadence.Allowance(now), 400U) << "threads that wait together share the round trip";
}

TEST_F(CadenceTest, UnderTheContractRestAProgramThatWasOnceRestlessIsLetWorkOffItsInput) {
  cadence = Cadence(/*rests_between_effects=*/true);
  FeedBatch();
  program.activity = Activity::kRunning;
  RunFor(150ms);
  ASSERT_TRUE(cadence.is_restless());
  pending.has_unread = true;
  int fed = 0;
  for (int read = 0; read < 1000; ++read) {
    cadence.OnRead(now);
    RunFor(1ms);
    fed += cadence.Allowance(now) != 0 ? 1 : 0;
  }
  EXPECT_LE(fed, 100);
}

TEST_F(CadenceTest, AProgramWithOneEffectForAllItHasReadCatchesUpInLargeBatches) {
  for (int step = 0; step < 12; ++step) StepWithWaits(1, SIZE_MAX);
  EXPECT_EQ(cadence.Allowance(now), Cadence::kLargestBatch);
}

}  // namespace
}  // namespace hitless::exec
