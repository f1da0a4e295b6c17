#pragma once

#include <algorithm>

#include "base/time.h"

namespace hitless::replication {

// What the link must carry under any load, by the measures of its capacity. All are in bytes a second.
//
// A measure is rough, and the log shares the link with the packets that the standby sends. So the link owes only a
// quarter of its best, unless the measure itself has fallen. To be blamed, it must then also fail to carry the log.
class LinkCapacity {
 public:
  // `measured` is zero if there is no measure yet. The link need not match what a `fallback` network can do.
  void Note(AwakeTime awake, double measured, bool fallback) {
    if (measured == 0) return;
    latest_ = measured;
    if (fallback) return;
    if (best_ == 0) best_ = measured;
    least_ = std::min(least_, measured);
    if (awake - least_since_ < kToProve) return;
    best_ = std::max(best_, least_);
    least_ = measured;
    least_since_ = awake;
  }

  // Zero until the link has been measured.
  double owed() const { return best_ * (latest_ < kSoundShare * best_ ? kSoundShare : kLeastShare); }

 private:
  static constexpr double kSoundShare = 0.75;
  static constexpr double kLeastShare = 0.25;
  // The best is never forgotten, so a few lucky measures must not raise it.
  static constexpr Duration kToProve = 1min;

  double latest_ = 0;
  double best_ = 0;
  double least_ = 0;
  AwakeTime least_since_ = kLongAgoAwake;
};

}  // namespace hitless::replication
