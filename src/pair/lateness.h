#pragma once

#include "base/promise.h"
#include "pair/config.h"
#include "pair/lag.h"
#include "pair/progress.h"
#include "pair/standstill.h"

namespace hitless::pair {

// Whether a standby that is heard fails to keep up; see journal/taking-no-more.md.
//
// Back-pressure fits the log to whatever the link and the standby carry, so no load makes a standby late. One is given
// up only if the peers' timers would otherwise end their associations: when its log stands still, when commits take too
// long, or when even the narrowest windows let in more than it takes. One that says that it is starved of its cores has
// failed, and may make messages wait only within the promise of 3 s, unless it is only a burst that makes them wait.
class Lateness {
 public:
  // The rest of the 3 s is for working off what has waited.
  static constexpr Duration kLongestWaitForStarved = kPromisedStall * 2 / 3;
  // For one that the link is seen to carry. Peers get signs of life meanwhile, which Linux ignores: with carrier timers
  // it gives up after 1.3 s.
  static constexpr Duration kLongestLargeCommit = 1s;
  // A log that stands still is moved to the other network, and that takes a heartbeat, a handshake and a repeat.
  static constexpr int kRoundTripsToMove = 6;

  Lateness(const Config& config, AwakeTime awake) : config_(config), lag_(awake), unstarved_at_(awake) {}

  bool IsTooMuch(AwakeTime awake, const FollowerProgress& follower) {
    const Duration timeout = std::max(config_.max_timeout, config_.slow_standby);
    const Duration longest = config_.slow_standby + config_.max_timeout;
    const Duration moving = config_.link_fallback ? kRoundTripsToMove * follower.round_trip : 0s;
    const bool stands_still = standstill_.Note(awake, follower.lateness()) > timeout + moving;
    const bool lags = lag_.Note(awake, follower.lateness() > timeout, 2 * longest);
    const bool peers_would_give_up =
        follower.lateness() > longest || follower.delay > std::max(longest + config_.slow_standby, kLongestLargeCommit);
    if (!follower.is_starved) unstarved_at_ = awake;
    const bool starves_the_pair =
        !follower.carries_usual_load && std::min(follower.pressed_for, awake - unstarved_at_) > kLongestWaitForStarved;
    return stands_still || lags || peers_would_give_up || follower.packets_wait > longest || starves_the_pair;
  }

 private:
  const Config& config_;
  Standstill standstill_;
  Lag lag_;
  AwakeTime unstarved_at_;
};

}  // namespace hitless::pair
