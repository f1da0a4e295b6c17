#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace hitless::pair {

// How long a follower has been somewhat slow of late. A message may need a dozen round trips, so one that is steadily
// somewhat slow stalls it as much as one that has stopped.
class Lag {
 public:
  explicit Lag(AwakeTime awake) : noted_at_(awake) {}

  // Returns whether it is `slow`, and has been for longer than `limit`.
  bool Note(AwakeTime awake, bool slow, Duration limit) {
    constexpr int kForgivingTakes = 8;  // times as long
    const Duration step = awake - std::exchange(noted_at_, awake);
    total_ = std::clamp<Duration>(total_ + (slow ? step : -step / kForgivingTakes), 0s, 2 * limit);
    return slow && total_ > limit;
  }

 private:
  AwakeTime noted_at_;
  Duration total_{};
};

}  // namespace hitless::pair
