#pragma once

#include <algorithm>

#include "base/time.h"

namespace hitless::replication {

// Estimates how long applications' requests wait, in one spell of back-pressure.
//
// The library tells how long those that it holds have waited. But once it refuses sends, or the application stops
// giving it more, the queue grows out of sight. So the rate at which requests were made is taken from the start of the
// spell, and is assumed to go on.
class RequestQueue {
 public:
  explicit RequestQueue(AwakeTime began_at) : began_at_(began_at) {}

  // Since the spell began, `bytes` have been read. The latest of them had waited for `seen_wait`.
  void Note(AwakeTime awake, double bytes, Duration seen_wait) {
    const Duration lasted = awake - began_at_;
    const Duration made_in = std::max(lasted - seen_wait, lasted / 16);
    if (lasted >= kEnoughToJudgeBy) bytes_per_ms_ = std::max(bytes_per_ms_, bytes / Milliseconds(made_in));
    const Duration unseen_wait = bytes_per_ms_ > 0 ? lasted - FromSeconds(bytes / bytes_per_ms_ / 1000) : 0s;
    wait_ = std::max({std::min(seen_wait, lasted), unseen_wait, lasted / kLongestSpellPerWait});
    if (wait_ >= kDeep) deep_since_ = std::min(deep_since_, awake);
    if (deep_since_ != kNeverAwake) wait_ = std::max(wait_, awake - deep_since_);
  }

  AwakeTime began_at() const { return began_at_; }
  Duration wait() const { return wait_; }

 private:
  static constexpr Duration kEnoughToJudgeBy = 300ms;
  // The load may grow later, unseen. So a queue that never empties counts for more and more.
  static constexpr int kLongestSpellPerWait = 10;
  // An application need not serve its queue in order. Once that is this long, what joins it may wait until it is empty.
  static constexpr Duration kDeep = 800ms;

  AwakeTime began_at_;
  AwakeTime deep_since_ = kNeverAwake;
  double bytes_per_ms_ = 0;
  Duration wait_{};
};

}  // namespace hitless::replication
