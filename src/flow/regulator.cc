#include "flow/regulator.h"

#include <cmath>

namespace hitless::flow {

void Regulator::Step(Duration passed, Duration wait, double bytes) {
  constexpr Duration kTargetWait = 20ms, kLongQueue = 35ms, kCalmToDouble = 200ms;
  constexpr Duration kRateMemory = 60ms, kWaitMemory = 30ms;
  // More than a round trip under pressure, or a distant peer could not use its part.
  constexpr Duration kSavedFor = 150ms;
  constexpr double kMostFactor = 100;
  const double target_ms = Milliseconds(kTargetWait);

  const Duration before = std::exchange(allowance_.wait, wait);
  growing_for_ = wait >= kLongQueue && wait >= before - passed / 4 ? growing_for_ + passed : 0s;
  calm_for_ = wait_ms_ < target_ms ? calm_for_ + passed : 0s;
  age_ += passed;
  LearnHabits(passed, bytes);
  served_ = std::lerp(bytes / Milliseconds(passed), served_, Kept(passed, kRateMemory));
  wait_ms_ = std::lerp(Milliseconds(wait), wait_ms_, Kept(passed, kWaitMemory));

  // Near the capacity a round alone may take most of the target. Those who are behind must catch up even then.
  const double growth = std::exp2(Milliseconds(std::min<Duration>(calm_for_, 1s)) / Milliseconds(kCalmToDouble));
  factor_ = std::min(growth * target_ms / (wait_ms_ + 0.01), kMostFactor);
  const double capacity = std::max(served_, 1.0);
  allowance_.most_saved = ShouldLimit() ? std::max(factor_, 1.0) * capacity * Milliseconds(kSavedFor) : 0;
  if (allowance_.limits()) allowance_.granted += std::llround(factor_ * capacity * Milliseconds(passed));
}

// What an association sends under a limit shows only what it was allowed. That serves for the short overload after a
// takeover, when nothing else is known. In a longer one only the habits from before it count, and less and less.
void Regulator::LearnHabits(Duration passed, double bytes) {
  constexpr double kLeastEven = 0.2;
  constexpr Duration kShortOverload = 2500ms, kFreeHabitLasts = 20s;
  allowance_.habit = allowance_.habit * Kept(passed, kHabitLasts) + bytes;
  limited_for_ = allowance_.limits() ? limited_for_ + passed : 0s;
  free_habit_ = allowance_.limits() ? free_habit_ * Kept(passed, kFreeHabitLasts) : allowance_.habit;
  const double learnt_under_limit = limited_for_ < kShortOverload ? 0 : 1 - free_habit_ / (allowance_.habit + 1);
  allowance_.even = std::max(kLeastEven, learnt_under_limit);
}

// After a takeover the habits have yet to be learnt, so a queue may be nearly as long as the peers' timers allow.
bool Regulator::ShouldLimit() const {
  constexpr double kAmple = 16;
  constexpr Duration kLasting = 20ms, kCalmToEnd = 200ms, kToLearn = 500ms, kLongestWaitMeanwhile = 80ms;
  if (allowance_.limits()) return calm_for_ < kCalmToEnd || factor_ < kAmple;
  return growing_for_ >= kLasting && (age_ >= kToLearn || allowance_.wait >= kLongestWaitMeanwhile);
}

}  // namespace hitless::flow
