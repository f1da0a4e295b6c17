#include "flow/regulator.h"

#include <cmath>

namespace hitless::flow {

void Regulator::Step(Duration passed, Duration wait, double bytes) {
  constexpr Duration kTargetWait = 15ms, kLongQueue = 25ms;
  constexpr Duration kRateMemory = 60ms, kWaitMemory = 30ms;
  // More than a round trip under pressure, or a distant peer could not use its part.
  constexpr Duration kSavedFor = 150ms;
  constexpr double kMostFactor = 100;
  const double target_ms = Milliseconds(kTargetWait);

  const Duration before = std::exchange(allowance_.wait, wait);
  growing_for_ = wait >= kLongQueue && wait >= before - passed / 4 ? growing_for_ + passed : 0s;
  calm_for_ = wait_ms_ < target_ms / 2 ? calm_for_ + passed : 0s;
  age_ += passed;
  allowance_.habit = allowance_.habit * Kept(passed, kHabitLasts) + bytes;
  served_ = std::lerp(bytes / Milliseconds(passed), served_, Kept(passed, kRateMemory));
  wait_ms_ = std::lerp(Milliseconds(wait), wait_ms_, Kept(passed, kWaitMemory));

  const double factor = target_ms / std::max(wait_ms_, target_ms / kMostFactor);
  const double capacity = std::max(served_, 1.0);
  allowance_.most_saved = ShouldLimit() ? std::max(factor, 1.0) * capacity * Milliseconds(kSavedFor) : 0;
  if (allowance_.limits()) allowance_.granted += std::llround(factor * capacity * Milliseconds(passed));
}

// After a takeover the habits have yet to be learnt, so a queue may be nearly as long as the peers' timers allow.
bool Regulator::ShouldLimit() const {
  constexpr Duration kLasting = 20ms, kCalmToEnd = 200ms, kToLearn = 500ms, kLongestWaitMeanwhile = 80ms;
  if (allowance_.limits()) return calm_for_ < kCalmToEnd;
  return growing_for_ >= kLasting && (age_ >= kToLearn || allowance_.wait >= kLongestWaitMeanwhile);
}

}  // namespace hitless::flow
