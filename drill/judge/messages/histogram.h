#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#include "judge/evidence/time.h"

namespace hitless::judge {

// Durations in buckets that are each 2^-kPrecision of their value wide. A quantile is never understated.
template <int kPrecision>
class BasicHistogram {
 public:
  void Add(Duration duration) {
    const auto value = static_cast<uint64_t>(duration.count()) >> kUnitBits;
    const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kPrecision - 1);
    const size_t bucket = (static_cast<size_t>(shift) << kPrecision) + (value >> shift);
    if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
    ++buckets_[bucket];
    ++count_;
    max_ = std::max(max_, duration);
  }

  void Add(const BasicHistogram& other) {
    buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
    for (size_t bucket = 0; bucket < other.buckets_.size(); ++bucket) buckets_[bucket] += other.buckets_[bucket];
    count_ += other.count_;
    max_ = std::max(max_, other.max_);
  }

  Duration Quantile(double share) const {
    const double rank = std::ceil(share * static_cast<double>(count_));
    uint64_t below = 0;
    for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
      below += buckets_[bucket];
      if (static_cast<double>(below) >= rank) return std::min(max_, StartOf(bucket + 1));
    }
    return max_;
  }

  uint64_t count() const { return count_; }
  Duration max() const { return max_; }

 private:
  static constexpr int kUnitBits = 10;  // About a microsecond.

  static Duration StartOf(size_t bucket) {
    const size_t shift = std::max<size_t>(bucket >> kPrecision, 1) - 1;
    return Duration((bucket - (shift << kPrecision)) << shift << kUnitBits);
  }

  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration max_{0};
};

using Histogram = BasicHistogram<8>;
using CoarseHistogram = BasicHistogram<3>;  // Good enough to plot.

}  // namespace hitless::judge
