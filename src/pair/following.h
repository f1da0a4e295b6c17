#pragma once

#include <algorithm>
#include <utility>

#include "pair/fitness.h"
#include "pair/watch.h"

namespace hitless::pair {

// Limits how often a primary that serves some applications gives way for the sake of others.
//
// An application that speaks only to the standby cannot be told from one that has lost its way to the primary, so the
// first time it is followed at once. An honest one has no need to come back and ask again unless its ways to the two
// machines fail in turn. So each time that the same one does, it waits twice as long.
class Following {
 public:
  explicit Following(const Watch& watch) : watch_(watch) {}

  bool Allows(ApplicationSet missed) const {
    return watch_.AwakeSince(followed_at_) >= ((missed & ~followed_) == 0 ? pause_ : kLeastPause);
  }
  // The reason is noted when the primary asks, because whoever gave it can take it away before the roles have swapped.
  void OnAsked(ApplicationSet missed) {
    asked_for_ |= missed;
    asked_at_ = watch_.awake();
  }
  void OnGaveWay() {
    if (asked_for_ == 0) return;
    if (asked_at_ >= followed_at_ + 2 * pause_) {
      followed_ = 0;
      pause_ = kLeastPause;
    }
    if ((asked_for_ & ~followed_) == 0) pause_ = std::min(2 * pause_, kLongestPause);
    followed_ = std::exchange(asked_for_, 0);
    followed_at_ = asked_at_;
  }

 private:
  static constexpr Duration kLeastPause = 1min;
  static constexpr Duration kLongestPause = 10min;

  const Watch& watch_;
  ApplicationSet asked_for_ = 0;
  AwakeTime asked_at_ = kLongAgoAwake;
  ApplicationSet followed_ = 0;
  AwakeTime followed_at_ = kLongAgoAwake;
  Duration pause_ = kLeastPause;
};

}  // namespace hitless::pair
