#pragma once

#include <algorithm>

#include "pair/config.h"

namespace hitless::pair {

// How much longer than configured to wait for the mate, after silences that turned out to be no failure.
//
// A *delay* in the network earns much, since a network that stalls briefly will stall for long. It is known by the
// sender's stamps: afterwards, heartbeats arrive that were made while we were waiting in vain. It takes two such,
// because the sender may be held up between stamping one and sending it.
//
// A *near miss* of any cause, such as a hypervisor that rations the whole machine, earns a margin. A longer pause or
// cut earns nothing: it was a failure, and must not slow down the next takeover.
class AdaptiveTimeout {
 public:
  explicit AdaptiveTimeout(const Config& config) : config_(config) {}

  // Everything that has arrived has been read. The mate's loop has been silent for `loop`, and its backup heartbeat
  // threads too for `all`.
  void OnSilence(Instant now, Duration loop, Duration all);
  // `sent_at` is by the mate's clock.
  void OnHeartbeat(Instant now, Instant sent_at);
  // The mate has restarted, so its clock is another.
  void ForgetStamps() { last_.sent_at = before_last_.sent_at = kLongAgo; }
  void RaiseTo(Instant now, Duration extra_timeout);

  // In whole milliseconds, rounded down: two nodes that raise each other's cannot keep it from fading.
  Duration At(Instant now) const;

 private:
  struct Arrival {
    Instant sent_at = kLongAgo;
    Duration waited_before{};
  };

  Duration most() const { return std::max<Duration>(config_.max_timeout - config_.suspect_after, 0s); }

  const Config& config_;
  Instant gone_at_ = kLongAgo;

  Arrival before_last_;
  Arrival last_;
  Duration waited_{};  // since the last
  Duration all_silent_for_{};
};

}  // namespace hitless::pair
