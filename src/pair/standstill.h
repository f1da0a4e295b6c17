#pragma once

#include <utility>

#include "base/time.h"

namespace hitless::pair {

// How long a follower has acknowledged nothing, though it had something to acknowledge.
class Standstill {
 public:
  // `delay` is of the oldest batch that it has not acknowledged.
  Duration Note(AwakeTime awake, Duration delay) {
    if (std::exchange(oldest_, awake - delay) != awake - delay) moved_at_ = awake;
    return awake - moved_at_;
  }

 private:
  AwakeTime oldest_ = kLongAgoAwake;
  AwakeTime moved_at_ = kLongAgoAwake;
};

}  // namespace hitless::pair
