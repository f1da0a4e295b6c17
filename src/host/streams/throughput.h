#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace hitless::host {

// The rate of some bytes, over the last period, or over this one as soon as it has had more.
class Throughput {
 public:
  void Add(size_t bytes) { bytes_ += bytes; }

  double BytesPerSecond(Instant now) {
    if (now >= began_ + kPeriod) rate_ = RateOf(std::exchange(bytes_, 0), now - std::exchange(began_, now));
    return std::max(rate_, RateOf(bytes_, kPeriod));
  }

 private:
  static constexpr Duration kPeriod = 20ms;

  static double RateOf(size_t bytes, std::chrono::duration<double> time) { return bytes / time.count(); }

  Instant began_ = kLongAgo;
  size_t bytes_ = 0;
  double rate_ = 0;
};

}  // namespace hitless::host
