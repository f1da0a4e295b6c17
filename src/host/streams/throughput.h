#pragma once

#include <utility>

#include "base/time.h"

namespace hitless::host {

// The rate of some bytes, over the last period that is complete.
class Throughput {
 public:
  void Add(size_t bytes) { bytes_ += bytes; }

  double BytesPerSecond(Instant now) {
    if (now < began_ + kPeriod) return rate_;
    const std::chrono::duration<double> period = now - std::exchange(began_, now);
    return rate_ = static_cast<double>(std::exchange(bytes_, 0)) / period.count();
  }

 private:
  static constexpr Duration kPeriod = 20ms;

  Instant began_ = kLongAgo;
  size_t bytes_ = 0;
  double rate_ = 0;
};

}  // namespace hitless::host
