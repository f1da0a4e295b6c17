#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace hitless::transport {

// The least of the samples of the last one to two periods.
class RecentLeast {
 public:
  explicit RecentLeast(Duration first) : earlier_(first), later_(first) {}

  void Add(Instant now, Duration sample, Duration period) {
    if (now - began_at_ > period) {
      earlier_ = now - std::exchange(began_at_, now) > 2 * period ? sample : later_;
      later_ = sample;
    }
    later_ = std::min(later_, sample);
  }
  Duration get() const { return std::min(earlier_, later_); }

 private:
  Instant began_at_ = kLongAgo;
  Duration earlier_;
  Duration later_;
};

// The network's round trip. Arrivals are timed by the kernel, so a busy loop at either end is no part of it.
class RoundTrip {
 public:
  explicit RoundTrip(Duration first) : smoothed_(first), variation_(first / 2), floor_(first), lately_(first) {}

  void Add(Instant now, Duration sample) {
    variation_ += (std::chrono::abs(sample - smoothed_) - variation_) / 4;  // RFC 6298, 2.3
    smoothed_ += (sample - smoothed_) / 8;
    // One sample that is too short, as when a clock is set, would make all others look like a queue.
    floor_.Add(now, std::max(sample, std::exchange(previous_, sample)), kFloorPeriod);
    lately_.Add(now, sample, kStandingPeriod);
  }

  Duration smoothed() const { return smoothed_; }
  Duration variation() const { return variation_; }
  Duration floor() const { return floor_.get(); }
  // Every recent datagram has waited somewhere. A burst of our own, or a hiccup, lets some through at once.
  bool queue_stands() const { return lately_.get() > floor() + floor() / 4 + kStandingQueue; }

 private:
  static constexpr Duration kFloorPeriod = 5s;  // so a longer route is believed within twice this
  static constexpr Duration kStandingPeriod = 10ms;
  static constexpr Duration kStandingQueue = 300us;

  Duration smoothed_;
  Duration variation_;
  Duration previous_{};
  RecentLeast floor_;
  RecentLeast lately_;
};

}  // namespace hitless::transport
