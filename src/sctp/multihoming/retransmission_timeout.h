#pragma once

#include <algorithm>

#include "sctp/types/config.h"

namespace hitless::sctp {

// RFC 9260, 6.3.1.
class RetransmissionTimeout {
 public:
  explicit RetransmissionTimeout(const PeerGroup& group) : group_(&group) { Set(group.rto_initial); }

  Duration value() const { return value_; }
  // What it would be after so many timeouts in a row.
  Duration After(uint32_t timeouts) const {
    constexpr uint32_t kEnoughDoublings = 20;
    const Duration first = Bounded(smoothed_ == Duration{} ? group_->rto_initial : Estimate());
    return Bounded(first * (1 << std::min(timeouts, kEnoughDoublings)));
  }
  Duration smoothed_round_trip() const { return smoothed_; }

  void Measure(Duration round_trip) {
    if (smoothed_ == Duration{}) {
      smoothed_ = std::max(round_trip, 1ns);
      variation_ = round_trip / 2;
    } else {
      variation_ += (std::chrono::abs(smoothed_ - round_trip) - variation_) / 4;
      smoothed_ += (round_trip - smoothed_) / 8;
    }
    Set(Estimate());
  }

  void BackOff() { Set(2 * value_); }

  // Undoes any backing off beyond `limit`.
  void LimitBackOff(Duration limit) { Set(std::min(value_, std::max(limit, Estimate()))); }

 private:
  static constexpr Duration kGranularity = 1ms;
  static constexpr Duration kLongest = 1h;

  Duration Estimate() const { return smoothed_ + 4 * std::max(variation_, kGranularity); }
  void Set(Duration value) { value_ = Bounded(value); }
  Duration Bounded(Duration value) const {
    return std::clamp(std::min(std::max(value, group_->rto_min), group_->rto_max), kGranularity, kLongest);
  }

  const PeerGroup* group_;
  Duration value_{};
  Duration smoothed_{};  // zero until measured
  Duration variation_{};
};

}  // namespace hitless::sctp
