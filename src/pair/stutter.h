#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace hitless::pair {

// Whether the mate hardly runs, though none of its pauses is long enough to count as a failure.
//
// Such a machine wakes without a lease, shows that it lives, and is paused again before the answer comes. It is known
// by its own stamps: its loop made no heartbeat between two that lie far apart. So a network that delays or loses them
// is not blamed on it. Nor is a pause that this node has shared, since nothing would be gained by acting on that.
class Stutter {
 public:
  // `sent_at` is by the mate's clock. Whatever its settings, it makes at least three heartbeats in a `lease`.
  void OnHeartbeat(AwakeTime awake, uint64_t sequence, Instant sent_at, Duration lease) {
    lease_ = std::max(lease_, lease);
    const Duration waited = awake - std::exchange(heard_at_, awake);
    const Instant before = std::exchange(sent_at_, sent_at);
    const uint64_t made = sequence - std::exchange(sequence_, sequence);
    if (before == kLongAgo || sent_at <= before) return;
    const Duration gap = sent_at - before;
    const bool was_away = made == 1 && gap > lease_ * 2 / 3;
    if (was_away && waited < gap * 3 / 4) return;
    const Duration step = std::min(gap, limit() / kFewestPauses);
    debt_ = std::clamp<Duration>(debt_ + (was_away ? step : -kAwayPerPresent * step), 0s, 2 * limit());
    found_ = debt_ > (found_ ? 0s : limit());
  }

  bool found() const { return found_; }

 private:
  // A machine that runs for a quarter of the time still serves.
  static constexpr int kAwayPerPresent = 3;
  static constexpr int kFewestPauses = 4;

  // By default 0.3 s, which is well within the 0.7 s that a peer with carrier timers bears.
  Duration limit() const { return 15 * lease_; }

  Duration lease_{};
  AwakeTime heard_at_ = kLongAgoAwake;
  Instant sent_at_ = kLongAgo;
  uint64_t sequence_ = 0;
  Duration debt_{};
  bool found_ = false;
};

}  // namespace hitless::pair
