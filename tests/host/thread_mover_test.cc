#include "host/loop/thread_mover.h"

#include <gtest/gtest.h>

#include <thread>

namespace hitless::host {
namespace {

cpu_set_t AllowedCores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

void BindTo(int core) {
  cpu_set_t one{};
  CPU_SET(core, &one);
  sched_setaffinity(0, sizeof one, &one);
}

int OtherCoreOf(const cpu_set_t& cores) {
  const int own = sched_getcpu();
  int core = 0;
  while (core == own || !CPU_ISSET(core, &cores)) ++core;
  return core;
}

// The scheduler may move it on at once, so one arrival in many tries will do.
TEST(ThreadMover, ThreadIsFetchedToTheCoreAndMayStillRunOnAll) {
  const cpu_set_t before = AllowedCores();
  if (CPU_COUNT(&before) < 2) GTEST_SKIP() << "it needs two cores";
  ThreadMover mover;
  bool has_arrived = false;
  for (int tries = 0; tries < 100 && !has_arrived; ++tries) {
    const int core = OtherCoreOf(before);
    mover.Wish(core);
    std::atomic<bool> is_done = false;
    const std::jthread fetcher([&] {
      BindTo(core);
      mover.FetchIfWishedHere();
      is_done = true;
    });
    while (!is_done) has_arrived = has_arrived || sched_getcpu() == core;
    has_arrived = has_arrived || sched_getcpu() == core;
  }
  EXPECT_TRUE(has_arrived);
  const cpu_set_t after = AllowedCores();
  EXPECT_TRUE(CPU_EQUAL(&before, &after));
}

TEST(ThreadMover, ThreadStaysOffACoreThatItMayNotUse) {
  const cpu_set_t all = AllowedCores();
  if (CPU_COUNT(&all) < 2) GTEST_SKIP() << "it needs two cores";
  std::jthread([&] {
    const int own = sched_getcpu();
    BindTo(own);
    const int other = OtherCoreOf(all);
    ThreadMover mover;
    mover.Wish(other);
    std::atomic<bool> is_done = false;
    const std::jthread fetcher([&] {
      BindTo(other);
      mover.FetchIfWishedHere();
      is_done = true;
    });
    while (!is_done) ASSERT_EQ(sched_getcpu(), own);
  }).join();
}

}  // namespace
}  // namespace hitless::host
