#include "replication/catch_up_pace.h"

#include <gtest/gtest.h>

namespace hitless::replication {
namespace {

// A mate that is catching up, whose oldest batch gets older by `growth` in each millisecond.
class CatchingUp : public testing::Test {
 protected:
  void Run(Duration length, Duration growth) {
    for (const AwakeTime end = now_ + length; now_ < end;) {
      delay_ = std::max<Duration>(delay_ + growth, 0s);
      pace_.Note(now_ += 1ms, backlog_, delay_, /*round_trip=*/0s);
    }
  }

  AwakeTime now_{1s};
  size_t backlog_ = 1000;
  Duration delay_{};
  CatchUpPace pace_;
};

TEST_F(CatchingUp, NewWorkYieldsFromWhenItFallsBehindUntilItHasLongBeenPrompt) {
  Run(100ms, 400us);
  EXPECT_FALSE(pace_.paces());
  Run(150ms, 400us);
  EXPECT_TRUE(pace_.paces());
  Run(300ms, -500us);
  EXPECT_TRUE(pace_.paces());
  Run(500ms, 0s);
  EXPECT_FALSE(pace_.paces());
}

TEST_F(CatchingUp, NothingYieldsToOneThatGainsOnALongBacklog) {
  delay_ = 2s;
  for (int step = 0; step < 30; ++step) {
    Run(50ms, -1ms);
    EXPECT_FALSE(pace_.paces());
  }
}

TEST_F(CatchingUp, NothingYieldsToOneThatStandsStill) {
  Run(250ms, 400us);
  ASSERT_TRUE(pace_.paces());
  Run(110ms, 1ms);
  EXPECT_FALSE(pace_.paces());
}

TEST_F(CatchingUp, NewWorkGoesOnYieldingToOneWhoseBacklogShrinks) {
  Run(300ms, 600us);
  backlog_ /= 2;
  Run(2s, 600us);
  EXPECT_TRUE(pace_.paces());
}

TEST_F(CatchingUp, NothingYieldsForAWhileAfterItHasNotHelped) {
  Run(2s, 600us);
  EXPECT_FALSE(pace_.paces());
  delay_ = 0s;
  Run(1s, 400us);
  EXPECT_FALSE(pace_.paces());
  delay_ = 0s;
  Run(2s, 400us);
  EXPECT_TRUE(pace_.paces());
}

}  // namespace
}  // namespace hitless::replication
