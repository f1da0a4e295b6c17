#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "pair/config.h"

namespace hitless::pair {

// How much of a lease is used up on the way. A lease runs from when its holder sent the heartbeat that we echo, so
// between distant machines it must be longer by the round trip, or it would have run out when it arrived.
class Distance {
 public:
  explicit Distance(const Config& config) : config_(config) { recent_.fill(0s); }

  // Our heartbeat has come back as an echo, over either network.
  void OnEcho(Duration age) { least_ = std::min(least_, age); }
  // One sample for each heartbeat of ours, so that the echoes which waited through a pause count only once.
  void OnHeartbeatSent() {
    if (least_ != Duration::max()) recent_[next_++ % recent_.size()] = std::exchange(least_, Duration::max());
  }

  // In whole milliseconds. An echo waits for the mate's next heartbeat however near that is, which every lease allows
  // for.
  Duration lease_margin() const {
    const Duration margin = *std::min_element(recent_.begin(), recent_.end()) - config_.heartbeat_interval;
    const Duration most = std::max<Duration>(config_.max_timeout - config_.suspect_after, 0s);
    return std::chrono::floor<std::chrono::milliseconds>(std::clamp<Duration>(margin, 0s, most));
  }

 private:
  const Config& config_;
  std::array<Duration, 8> recent_;
  size_t next_ = 0;
  Duration least_ = Duration::max();
};

}  // namespace hitless::pair
