#pragma once

#include <utility>

#include "base/time.h"

namespace hitless::pair {

// How long a follower has acknowledged nothing, though it had something to acknowledge.
class Standstill {
 public:
  // `delay` is of the oldest batch that it has not acknowledged.
  Duration Note(Instant awake, Duration delay) {
    if (std::exchange(oldest_, awake - delay) != awake - delay) moved_at_ = awake;
    return awake - moved_at_;
  }

 private:
  Instant oldest_ = kLongAgo;
  Instant moved_at_ = kLongAgo;
};

}  // namespace hitless::pair
