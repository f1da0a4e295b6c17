#pragma once

#include "base/time.h"

namespace hitless::host {

// Real-time loops that share a core fill each other's rests, and starve every ordinary thread: the very ones that write
// their WALs. So a loop that finds its core full of them rests at fixed moments of the clock, as the others do too.
// See journal/own-lateness.md.
class CommonRest {
 public:
  static constexpr Duration kInterval = 100ms;

  // With how long the loop ran in real time, and waited for its core, in the time that has `passed`.
  void Note(Instant now, Duration passed, Duration ran, Duration waited) {
    if (waited > passed / 10 && ran + waited > passed * 3 / 4) until_ = now + 1s;
  }

  Duration RestAt(Instant now) const {
    const Duration phase = now.time_since_epoch() % kPeriod;
    return now < until_ && phase < kRest ? kRest - phase : Duration{};
  }

 private:
  // Each loop first ends its turn, which takes about half of the rest.
  static constexpr Duration kRest = 5ms;
  static constexpr Duration kPeriod = 12ms;

  Instant until_ = kLongAgo;
};

}  // namespace hitless::host
