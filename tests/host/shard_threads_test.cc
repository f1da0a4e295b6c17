#include "host/loop/shard_threads.h"

#include <gtest/gtest.h>

#include <latch>

namespace hitless::host {
namespace {

// The counts are not atomic, so ThreadSanitizer also checks that each round sees the one before it.
TEST(ShardThreads, EachTaskRunsOnceInEachRoundHoweverManyThreadsThereAre) {
  for (const size_t helpers : {0, 1, 3}) {
    ShardThreads threads(helpers);
    std::array<int, 3> runs{};
    for (int round = 1; round <= 2000; ++round) {
      threads.Run(runs.size(), [&](size_t task) { ++runs.at(task); });
      ASSERT_EQ(runs, (std::array{round, round, round}));
    }
  }
}

TEST(ShardThreads, TasksRunAtTheSameTimeAndTheCallerWaitsForTheSlowest) {
  ShardThreads threads(2);
  std::latch all_have_begun(3);
  std::array<std::thread::id, 3> finished_by;
  threads.Run(3, [&](size_t task) {
    all_have_begun.count_down();
    while (!all_have_begun.try_wait()) std::this_thread::yield();
    std::this_thread::sleep_for(task * std::chrono::milliseconds(10));
    finished_by.at(task) = std::this_thread::get_id();
  });
  EXPECT_EQ(finished_by[0], std::this_thread::get_id());
  EXPECT_EQ(std::ranges::count(finished_by, std::thread::id()), 0);
}

}  // namespace
}  // namespace hitless::host
