#include <gtest/gtest.h>

#include "host/loop/common_rest.h"
#include "host/loop/headroom.h"
#include "host/loop/interrupt_loads.h"
#include "host/loop/starvation.h"

namespace hitless::host {
namespace {

using enum pair::Processor;

pair::Processor After(Starvation& starvation, int intervals, const Starvation::Usage& usage) {
  for (; intervals > 0; --intervals) starvation.Note(usage);
  return starvation.processor();
}

TEST(Starvation, ThreadsThatWaitForEachOtherAreOnlyOverloaded) {
  Starvation starvation;
  EXPECT_EQ(After(starvation, 50, {.cores = 2, .others = 0.1, .thread_waited = 0.7, .thread_ran = 0.3}), kBusy);
}

TEST(Starvation, NeighboursThatHoldUpNoThreadStarveNothing) {
  Starvation starvation;
  EXPECT_EQ(After(starvation, 50, {.cores = 2, .others = 1.4, .thread_waited = 0.2, .thread_ran = 0.3}), kBusy);
}

// The loop runs in real time, and a second gateway's loop takes most of what it leaves.
TEST(Starvation, ThreadThatHardlyRunsIsStarvedByFewerNeighbours) {
  Starvation starvation;
  EXPECT_EQ(After(starvation, 2, {.cores = 1, .others = 0.3, .thread_waited = 0.9, .thread_ran = 0.04}), kStarved);
}

TEST(Starvation, LastsUntilTheNeighboursLeaveSomeTime) {
  Starvation starvation;
  const Starvation::Usage idle{.cores = 2, .idle = 1.2};
  ASSERT_EQ(After(starvation, 20, idle), kFree);
  const Starvation::Usage crowded{.cores = 2, .others = 1.5, .thread_waited = 0.8, .thread_ran = 0.1};
  EXPECT_EQ(After(starvation, 1, crowded), kBusy);
  EXPECT_EQ(After(starvation, 1, crowded), kStarved);
  EXPECT_EQ(After(starvation, 50, {.cores = 2, .others = 0.9}), kStarved);
  EXPECT_EQ(After(starvation, 10, idle), kFree);
}

TEST(CommonRest, LoopsThatFillOneCoreWakeAtTheSameMoment) {
  const Instant now = Instant() + 1h;
  CommonRest first, second;
  first.Note(now - 7ms, 100ms, 70ms, 20ms);
  second.Note(now - 40ms, 100ms, 20ms, 67ms);
  EXPECT_GT(second.RestAt(now + 2ms), 0ms);
  EXPECT_EQ(first.RestAt(now), 2ms + second.RestAt(now + 2ms));
  EXPECT_EQ(first.RestAt(now + 3s), 0ms);
}

TEST(CommonRest, IsNotForALoopWithoutARivalOrOnACoreWithTimeToSpare) {
  const Instant now = Instant() + 1h;
  CommonRest rest;
  rest.Note(now, 100ms, 93ms, 2ms);
  rest.Note(now, 100ms, 30ms, 30ms);
  EXPECT_EQ(rest.RestAt(now), 0ms);
}

// Each turn costs 50 us, and each packet or message 2 us.
double SpareAt(uint64_t work_in_turn, Duration between_turns, uint64_t by_mate_in_turn = 0) {
  Headroom headroom;
  Headroom::Work work;
  Instant now = Instant() + 1h;
  for (int turn = 0; turn < 1000; ++turn) headroom.OnTurn(now += 4ms, 50us, work);
  for (const Instant end = now + 3s; now < end; now += between_turns) {
    work.own += work_in_turn;
    work.by_mate += by_mate_in_turn;
    headroom.OnTurn(now, 50us + 2us * work_in_turn, work);
  }
  return headroom.spare();
}

TEST(Headroom, LoopThatIsAlwaysBusyWithShortTurnsHasMuchToSpare) { EXPECT_NEAR(SpareAt(5, 60us), 0.83, 0.02); }

TEST(Headroom, LoopThatIsAlwaysBusyWithLongTurnsHasLittle) { EXPECT_NEAR(SpareAt(475, 1ms), 0.05, 0.02); }

TEST(Headroom, WhatTheMateDoesIsCountedIn) { EXPECT_NEAR(SpareAt(200, 1ms, 100), 0.4, 0.02); }

InterruptLoads LoadsAfter(int intervals, const std::vector<double>& shares) {
  InterruptLoads loads;
  for (int interval = 0; interval < intervals; ++interval) {
    for (int core = 0; core < std::ssize(shares); ++core) loads.Note(core, shares[core]);
  }
  return loads;
}

TEST(InterruptLoads, LoopLeavesACoreWithAQueueForTheQuietestAndStaysThere) {
  const InterruptLoads loads = LoadsAfter(10, {0.2, 0.15, 0.02, 0.04});
  EXPECT_EQ(loads.QuieterThan(1), 2);
  EXPECT_EQ(loads.QuieterThan(2), std::nullopt);
  EXPECT_EQ(loads.QuieterThan(3), std::nullopt);
}

TEST(InterruptLoads, LoopStaysIfAllCoresAreAlikeOrAfterOneBurst) {
  EXPECT_EQ(LoadsAfter(10, {0.2, 0.15, 0.12}).QuieterThan(0), std::nullopt);
  EXPECT_EQ(LoadsAfter(1, {0.3, 0}).QuieterThan(0), std::nullopt);
}

}  // namespace
}  // namespace hitless::host
