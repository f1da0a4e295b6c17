#pragma once

#include <algorithm>

#include "base/time.h"

namespace hitless::proxy {

using Second = uint32_t;

inline Second SecondsIn(Duration duration) { return std::chrono::ceil<std::chrono::seconds>(duration).count(); }

// Counts the seconds in which a pool has been at work. The count is in the checkpoint, so what is timed by it does not
// begin anew at a takeover. Each tick costs a commit, so the clock stands while nothing is timed.
class Clock {
 public:
  Clock(Instant now, Second second) : second_(second), second_began_(now) {}

  Second second() const { return second_; }
  void RunThrough(Second second) { runs_through_ = std::max(runs_through_, second); }
  // Returns whether a new second has begun.
  bool Tick(Instant now) {
    if (now < second_began_ + 1s) return false;
    second_began_ = now;
    if (!is_running()) return false;
    ++second_;
    return true;
  }
  Instant next_tick() const { return is_running() ? second_began_ + 1s : kNever; }

 private:
  bool is_running() const { return second_ <= runs_through_; }

  Second second_;
  Second runs_through_ = 0;
  Instant second_began_;
};

}  // namespace hitless::proxy
