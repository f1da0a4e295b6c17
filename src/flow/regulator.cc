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
  allowance_.habit = allowance_.habit * Kept(passed, kHabitLasts) + bytes;
  served_ = std::lerp(bytes / Milliseconds(passed), served_, Kept(passed, kRateMemory));
  wait_ms_ = std::lerp(Milliseconds(wait), wait_ms_, Kept(passed, kWaitMemory));

  // Near the capacity a round alone may take most of the target. Those who are behind must catch up even then.
  const double growth = std::exp2(Milliseconds(std::min<Duration>(calm_for_, 1s)) / Milliseconds(kCalmToDouble));
  factor_ = std::min(growth * target_ms / (wait_ms_ + 0.01), kMostFactor);
  const double capacity = std::max(served_, 1.0);
  allowance_.most_saved = ShouldLimit() ? std::max(factor_, 1.0) * capacity * Milliseconds(kSavedFor) : 0;
  if (allowance_.limits()) allowance_.granted += std::llround(factor_ * capacity * Milliseconds(passed));
}

// After a takeover the habits have yet to be learnt, so a queue may be nearly as long as the peers' timers allow.
bool Regulator::ShouldLimit() const {
  constexpr double kAmple = 16;
  constexpr Duration kLasting = 20ms, kCalmToEnd = 200ms, kToLearn = 500ms, kLongestWaitMeanwhile = 80ms;
  if (allowance_.limits()) return calm_for_ < kCalmToEnd || factor_ < kAmple;
  return growing_for_ >= kLasting && (age_ >= kToLearn || allowance_.wait >= kLongestWaitMeanwhile);
}

}  // namespace hitless::flow
