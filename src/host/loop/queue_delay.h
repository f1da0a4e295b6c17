#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace hitless::host {

// How long input waits for the loop. It marks the end of the queue, and sees how long the loop takes to get there.
class QueueDelay {
 public:
  // After each helping, with how much was taken and how much is left, in any one unit.
  void Note(Instant now, size_t taken, size_t left) {
    if (left == 0) {
      *this = {};
    } else if (taken < before_mark_) {
      before_mark_ -= taken;
    } else {
      last_wait_ = Since(marked_at_, now);
      marked_at_ = now;
      before_mark_ = left;
      behind_since_ = std::min(behind_since_, now);
    }
  }

  Duration wait(Instant now) const {
    return std::max({last_wait_, Since(marked_at_, now), WaitInQueueNotEmptySince(behind_since_, now)});
  }

  // More may wait out of sight, at a stream's sender. So a queue that never empties counts for more and more.
  static Duration WaitInQueueNotEmptySince(Instant then, Instant now) { return Since(then, now) / 10; }

 private:
  static Duration Since(Instant then, Instant now) { return now - std::min(then, now); }

  Instant behind_since_ = kNever;
  Instant marked_at_ = kNever;
  size_t before_mark_ = 0;
  Duration last_wait_{};
};

}  // namespace hitless::host
