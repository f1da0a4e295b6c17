#include "base/timer_wheel.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

namespace hitless {
namespace {

TEST(TimerWheel, FiresEachTimerOnceNeverEarlyAndAtMostOneTickLate) {
  std::mt19937_64 random(1);
  Instant now{1h + 123us};
  TimerWheel wheel(now);
  std::deque<TimerWheel::Timer> timers;
  for (uint64_t owner = 0; owner < 100; ++owner) timers.emplace_back(owner);
  std::map<uint64_t, Instant> expected;

  for (int step = 0; step < 20'000; ++step) {
    const uint64_t owner = random() % timers.size();
    if (random() % 10 == 0) {
      timers[owner].Cancel();
      expected.erase(owner);
    } else {
      expected[owner] = now + Duration(random() % Duration(step % 2 == 0 ? 20s : 20ms).count());
      wheel.Set(timers[owner], expected[owner]);
    }
    // Mostly sleep as told, but sometimes oversleep by more than a revolution.
    now = step % 1000 == 0 ? now + 9s : std::max(now, std::min(wheel.NextVisit(), now + 300ms));
    while (const auto due = wheel.PopDue(now)) {
      ASSERT_LE(expected.at(*due), now);
      expected.erase(*due);
    }
    for (const auto& [waiting, deadline] : expected) {
      ASSERT_GT(deadline + TimerWheel::kTick, now);
      ASSERT_LT(wheel.NextVisit(), deadline + TimerWheel::kTick);
    }
  }
}

TEST(TimerWheel, DestroyedTimerDoesNotFire) {
  TimerWheel wheel(Instant{});
  TimerWheel::Timer kept(1);
  wheel.Set(kept, Instant{5ms});
  {
    TimerWheel::Timer destroyed(2);
    wheel.Set(destroyed, Instant{5ms});
  }
  EXPECT_EQ(wheel.PopDue(Instant{5ms}), 1u);
  EXPECT_EQ(wheel.PopDue(Instant{1h}), std::nullopt);
  EXPECT_EQ(wheel.NextVisit(), kNever);
}

}  // namespace
}  // namespace hitless
