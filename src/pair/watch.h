#pragma once

#include <algorithm>

#include "base/time.h"

namespace hitless::pair {

// The time, twice over.
//
// Leases run on now(). Suspicion runs on awake(), which stands still while this node is not running: a node that was
// itself held up has not been listening, and on a shared host its mate was probably held up too.
class Watch {
 public:
  // The node looks at the time at least every `tick`.
  Watch(Instant now, Duration tick) : now_(now), awake_(now), longest_step_(2 * tick) {}

  void Advance(Instant now) {
    if (now <= now_) return;
    awake_ += std::min(now - now_, longest_step_);
    now_ = now;
  }

  Instant now() const { return now_; }
  Instant awake() const { return awake_; }
  Duration AwakeSince(Instant earlier_awake) const { return awake_ - earlier_awake; }

 private:
  Instant now_;
  Instant awake_;
  Duration longest_step_;
};

}  // namespace hitless::pair
