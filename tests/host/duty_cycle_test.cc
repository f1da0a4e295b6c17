#include "host/loop/duty_cycle.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <future>
#include <thread>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

struct NoLog final : EventLog {
  void Write(Severity, std::string_view, std::string_view) override {}
};

// The lease is so long that no single spell counts. Returns nothing if real time is not permitted.
std::optional<bool> TurnsToRealTimeBesideABusyThread() {
  cpu_set_t core{};
  CPU_SET(sched_getcpu(), &core);
  sched_setaffinity(0, sizeof core, &core);
  const std::jthread neighbour([](const std::stop_token& stop) {
    while (!stop.stop_requested()) continue;
  });
  NoLog log;
  DutyCycle duty_cycle(/*realtime_priority=*/1, /*lease=*/1h, log);
  if (!duty_cycle.may_run_realtime()) return std::nullopt;
  for (const Instant limit = Now() + 10s; Now() < limit;) {
    duty_cycle.EndTurn(kNever, Now(), {});
    if ((sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO) return true;
  }
  return false;
}

TEST(DutyCycle, LoopThatLosesItsCoreInManyShortSpellsRunsInRealTime) {
  const std::optional<bool> turns = std::async(std::launch::async, TurnsToRealTimeBesideABusyThread).get();
  if (!turns) GTEST_SKIP() << "real time is not permitted";
  EXPECT_TRUE(*turns);
}

}  // namespace
}  // namespace hitless::host
