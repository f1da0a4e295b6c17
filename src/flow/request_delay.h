#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace hitless::flow {

// How long a library's requests wait before we read them, by the stamps that it puts among them. The two clocks are
// never compared: it is how much more time has passed on ours than between the stamps.
class RequestDelay {
 public:
  void OnStamp(Instant now, Instant stamp) {
    constexpr int kDriftForgiven = 100;  // one part in
    if (read_at_ != kNever) {
      const Duration ours = now - read_at_;
      const Duration theirs = std::clamp(stamp, stamp_, stamp_ + kLongest) - stamp_;
      delay_ = std::clamp<Duration>(delay_ + ours - ours / kDriftForgiven - theirs, 0s, kLongest);
    }
    read_at_ = now;
    stamp_ = std::clamp(stamp, kLongAgo, kNever - kLongest);
  }

  // Of what was read at `now`.
  Duration At(Instant now) const { return delay_ + (now - std::min(read_at_, now)); }

 private:
  static constexpr Duration kLongest = 1h;

  Instant read_at_ = kNever;
  Instant stamp_;
  Duration delay_{};
};

}  // namespace hitless::flow
