#pragma once

#include <utility>

#include "base/time.h"

namespace hitless::replication {

// Whether new work should yield to a mate that is catching up.
//
// Output does not wait for such a mate, so a load beyond the link would keep it out for as long as that lasts. Once it
// is seen to fall behind, back-pressure therefore acts for it too. Nothing shows yet that it is sound, so that ends as
// soon as it stands still. And if it falls far behind all the same, no mate is waited for again for a while.
class CatchUpPace {
 public:
  // `delay` is of the oldest batch that the mate has not acknowledged.
  // `carried_at` is when the link last carried a good part of a batch.
  void Note(AwakeTime awake, size_t backlog, Duration delay, Duration round_trip,
            AwakeTime carried_at = kLongAgoAwake) {
    if (std::exchange(oldest_, awake - delay) != awake - delay) moved_at_ = awake;
    moves_ = awake - std::max(moved_at_, carried_at) < kStandstill + 2 * round_trip;
    if (awake < looked_at_ + kLookEvery) return;
    looked_at_ = awake;
    const bool falls_behind = delay > std::exchange(looked_at_delay_, delay) && moves_;
    if (state_ == State::kResting && awake >= entered_at_ + kRest) state_ = State::kFree;
    if (state_ == State::kResting) return;
    if (state_ == State::kFree) backlog_when_free_ = backlog;
    const bool is_hopeless = falls_behind && delay > kHopeless && backlog >= backlog_when_free_;
    if (state_ == State::kPaced && is_hopeless) return Enter(State::kResting, awake);
    if (falls_behind && delay > kBehind + 2 * round_trip && delay <= kHopeless) return Enter(State::kPaced, awake);
    if (delay > kPrompt + 2 * round_trip) entered_at_ = awake;
    if (awake >= entered_at_ + kFreeAfter) state_ = State::kFree;
  }

  // While no mate is catching up.
  void Stop() {
    if (state_ == State::kPaced) state_ = State::kFree;
    looked_at_delay_ = 0s;
  }

  bool paces() const { return state_ == State::kPaced && moves_; }

 private:
  enum class State { kFree, kPaced, kResting };

  static constexpr Duration kLookEvery = 50ms;
  static constexpr Duration kPrompt = 15ms;
  static constexpr Duration kBehind = 60ms;
  static constexpr Duration kStandstill = 100ms;
  static constexpr Duration kHopeless = 1s;
  static constexpr Duration kFreeAfter = 500ms;
  static constexpr Duration kRest = 3s;

  void Enter(State state, AwakeTime awake) {
    state_ = state;
    entered_at_ = awake;
  }

  State state_ = State::kFree;
  AwakeTime entered_at_ = kLongAgoAwake;  // or, while it paces, when that was last needed
  AwakeTime oldest_ = kLongAgoAwake;
  AwakeTime moved_at_ = kLongAgoAwake;
  bool moves_ = false;
  AwakeTime looked_at_ = kLongAgoAwake;
  Duration looked_at_delay_{};
  size_t backlog_when_free_ = 0;  // The delay goes on growing until the mate has got through that.
};

}  // namespace hitless::replication
