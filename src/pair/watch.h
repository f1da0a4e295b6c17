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
  // After so long a pause, what the node reads may be as old. It is given the same time again to get through that.
  static constexpr Duration kLongPause = 500ms;

  // The node looks at the time at least every `tick`.
  Watch(Instant now, Duration tick) : now_(now), awake_(now.time_since_epoch()), longest_step_(2 * tick) {}

  // From now on at least every `tick`. So at most two of those in a pause are taken for time awake.
  void SetTick(Duration tick) { longest_step_ = 2 * tick; }

  void Advance(Instant now) {
    if (now <= now_) return;
    awake_ += std::min(now - now_, longest_step_);
    if (now - now_ > longest_step_ + kLongPause) {
      woke_at_ = awake_;
      pause_ended_at_ = now;
    }
    now_ = now;
  }

  Instant now() const { return now_; }
  AwakeTime awake() const { return awake_; }
  Duration AwakeSince(AwakeTime earlier) const { return awake_ - earlier; }
  bool has_just_woken() const { return awake_ < woke_at_ + kLongPause; }
  Instant pause_ended_at() const { return pause_ended_at_; }

 private:
  Instant now_;
  AwakeTime awake_;
  AwakeTime woke_at_ = kLongAgoAwake;
  Instant pause_ended_at_ = kLongAgo;  // the same moment
  Duration longest_step_;
};

}  // namespace hitless::pair
