#include "host/loop/pool.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>
#include <latch>

#include "frozen_thread.h"
#include "host/system/clock.h"
#include "host/system/process.h"

namespace hitless::host {
namespace {

bool Eventually(auto&& condition) {
  for (const Instant limit = Now() + 5s; Now() < limit; std::this_thread::sleep_for(100us)) {
    if (condition()) return true;
  }
  return false;
}

// The counts are not atomic, so ThreadSanitizer also checks that each round sees the one before it.
TEST(Pool, EachTaskRunsOnceInEachRoundHoweverManyThreadsThereAre) {
  for (const unsigned threads : {1, 2, 4}) {
    Pool pool(threads);
    std::array<int, 3> runs{};
    for (int round = 1; round <= 2000; ++round) {
      pool.RunTogether(runs.size(), [&](size_t task) { ++runs.at(task); });
      ASSERT_EQ(runs, (std::array{round, round, round}));
    }
  }
}

TEST(Pool, TasksRunAtTheSameTimeAndTheCallerWaitsForTheSlowest) {
  Pool pool(3);
  std::latch all_have_begun(3);
  std::array<std::thread::id, 3> finished_by;
  pool.RunTogether(3, [&](size_t task) {
    all_have_begun.count_down();
    while (!all_have_begun.try_wait()) std::this_thread::yield();
    std::this_thread::sleep_for(task * std::chrono::milliseconds(10));
    finished_by.at(task) = std::this_thread::get_id();
  });
  EXPECT_EQ(finished_by[0], std::this_thread::get_id());
  EXPECT_EQ(std::ranges::count(finished_by, std::thread::id()), 0);
}

TEST(Pool, ForkMayHaveSixtyFourTasks) {
  Pool pool(3);
  std::array<int, Pool::kMostTasks> runs{};
  pool.RunTogether(runs.size(), [&](size_t task) { ++runs.at(task); });
  EXPECT_EQ(std::ranges::count(runs, 1), std::ssize(runs));
}

TEST(Pool, JobIsOnOneThreadAtATimeAndMissesNoWakeAmidForks) {
  Pool pool(4);
  std::atomic<int> wanted = 0, done = 0;
  int steps = 0;  // not atomic, for ThreadSanitizer
  Pool::Job job(pool, 0us, [&] {
    done = wanted.load();
    return ++steps % 3 == 0 ? kLongAgo : Pool::TickAfter(Now() + 1h);
  });
  for (int round = 1; round <= 1000; ++round) {
    wanted = round;
    job.Wake();
    pool.Dispatch(Now());
    if (round % 2 == 0) pool.RunTogether(8, [](size_t) {});
    if (round % 5 != 0) continue;
    ASSERT_TRUE(Eventually([&] { return done == round; }));
  }
}

TEST(Pool, LoopDoesALittleWorkItself) {
  Pool pool(3);
  std::thread::id ran_on;
  Pool::Job job(pool, 0us, [&] { return ran_on = std::this_thread::get_id(), kNever; });
  job.Wake();
  pool.Dispatch(Now());
  EXPECT_EQ(ran_on, std::this_thread::get_id());
}

TEST(Pool, JobThatAsksForALaterStepGetsItWithoutTheLoop) {
  Pool pool(3);
  std::atomic<int> steps = 0;
  Pool::Job job(pool, 0us, [&] { return ++steps, Pool::TickAfter(Now()); });
  job.Wake();
  pool.Dispatch(Now());
  EXPECT_TRUE(Eventually([&] { return steps > 20; }));
}

TEST(Pool, WorkerThatIsCalledAndDoesNotComeHangsAsSoonAsItIsLookedFor) {
  Pool pool(2);
  Pool::Job job(pool, 0us, [] { return Pool::TickAfter(Now() + 1ms); });
  std::optional<FrozenThread> frozen("pool");
  const Instant start = Now();
  EXPECT_FALSE(pool.Hangs(start - 1s));
  EXPECT_FALSE(pool.Hangs(start)) << "Nothing needs it.";
  job.Wake();
  pool.Dispatch(Now());
  for (Duration passed = 5ms; passed < 200ms; passed += 5ms) EXPECT_FALSE(pool.Hangs(start + passed));
  EXPECT_TRUE(pool.Hangs(start + 225ms));
  EXPECT_TRUE(pool.Hangs(start + 226ms));
  frozen.reset();
  EXPECT_TRUE(Eventually([&] { return !pool.Hangs(start + 227ms); }));
}

// A job whose first step on a worker lasts until `hold` returns.
class HeldJob {
 public:
  HeldJob(Pool& pool, std::function<void()> hold) : hold_(std::move(hold)), job_(pool, 0us, [this] { return Step(); }) {
    job_.Wake();
    pool.Dispatch(Now());
    while (!is_held_) std::this_thread::yield();
  }
  Pool::Job& job() { return job_; }

 private:
  Instant Step() {
    if (std::this_thread::get_id() == loop_) return Now() + 1ms;
    is_held_ = true;
    hold_();
    return kNever;
  }

  const std::function<void()> hold_;
  const std::thread::id loop_ = std::this_thread::get_id();
  std::atomic<bool> is_held_ = false;
  Pool::Job job_;
};

TEST(Pool, StepThatNeverEndsIsAHangThoughOtherWorkersRun) {
  Pool pool(3);
  std::promise<void> released;
  HeldJob held(pool, [&] { released.get_future().wait(); });
  std::atomic<int> steps = 0;
  Pool::Job other(pool, 0us, [&] { return ++steps, Pool::TickAfter(Now()); });
  other.Wake();
  const Instant start = Now();
  const auto hangs_after = [&](Duration passed) {
    EXPECT_TRUE(Eventually([&, before = steps.load()] { return pool.Dispatch(Now()), steps > before; }));
    return pool.Hangs(start + passed);
  };
  EXPECT_FALSE(hangs_after(0ms));
  EXPECT_FALSE(hangs_after(100ms));
  EXPECT_TRUE(hangs_after(200ms));
  EXPECT_TRUE(hangs_after(201ms));
  EXPECT_FALSE(held.job().Stop());
  released.set_value();
  EXPECT_TRUE(Eventually([&] { return held.job().Stop(); }));
  EXPECT_FALSE(pool.Hangs(start + 202ms));
}

TEST(Pool, WorkerInAStepMakesNoLoopWait) {
  Pool pool(2);
  std::promise<void> released;
  HeldJob held(pool, [&] { released.get_future().wait(); });
  std::this_thread::sleep_for(10ms);
  std::jthread([&] {
    SetRealtimePriority(pthread_self(), 1);
    rusage before{}, after{};
    getrusage(RUSAGE_THREAD, &before);
    for (int turn = 0; turn < 100; ++turn) held.job().Wake(), pool.Dispatch(Now());
    getrusage(RUSAGE_THREAD, &after);
    EXPECT_LT(after.ru_nvcsw - before.ru_nvcsw, 10);
  }).join();
  held.job().Stop();
  released.set_value();
}

// In real time, on the core of a worker that is in a step. It counts turns, so that load does not matter.
TEST(Pool, LoopLendsItsPriorityToAWorkerInAStep) {
  const auto step_ends = [&]() -> std::optional<bool> {
    cpu_set_t core{};
    CPU_SET(sched_getcpu(), &core);
    sched_setaffinity(0, sizeof core, &core);
    Pool pool(2);
    std::atomic<bool> preempted = false;
    std::atomic<pid_t> worker = 0;
    HeldJob held(pool, [&] {
      while (!preempted) std::this_thread::yield();
      worker = gettid();
    });
    std::this_thread::sleep_for(10ms);
    const bool permitted = SetRealtimePriority(pthread_self(), 1);
    preempted = true;
    for (int turns = 0; turns < 1000 && worker == 0; ++turns) {
      pool.Dispatch(Now());
      std::this_thread::yield();  // which lets no ordinary thread run
    }
    const bool has_ended = worker != 0;
    EXPECT_TRUE(Eventually([&] { return (sched_getscheduler(worker) & ~SCHED_RESET_ON_FORK) == SCHED_OTHER; }));
    return permitted ? std::optional(has_ended) : std::nullopt;
  };
  const std::optional<bool> ends = std::async(std::launch::async, step_ends).get();
  if (!ends) GTEST_SKIP() << "real time is not permitted";
  EXPECT_TRUE(*ends);
}

}  // namespace
}  // namespace hitless::host
