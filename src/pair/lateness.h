#pragma once

#include "base/promise.h"
#include "pair/config.h"
#include "pair/drag.h"
#include "pair/progress.h"
#include "pair/standstill.h"

namespace hitless::pair {

// Whether a standby that is heard holds up messages for longer than they should bear; see journal/back-pressure.md.
//
// While the log stands still the peers hear nothing, so it is waited for only as a late loop is. While it moves, each
// commit must still come within the peers' timeouts. Back-pressure sees to that, by making messages wait where they
// come from, and that may go on for as long as the promise of 3 s allows.
class Lateness {
 public:
  // The rest of the 3 s is for an estimate that is too low, and for working off what has waited.
  static constexpr Duration kLongestBackPressure = kPromisedStall * 2 / 3;

  // A log that stands still is moved to the other network, and that takes a heartbeat, a handshake and a repeat.
  static constexpr int kRoundTripsToMove = 6;

  Lateness(const Config& config, AwakeTime awake) : config_(config), drag_(awake) {}

  bool IsTooMuch(AwakeTime awake, const FollowerProgress& follower) {
    const Duration patience = std::max(config_.patience, config_.slow_standby);
    const Duration longest = config_.slow_standby + config_.patience;
    const Duration moving = config_.link_fallback ? kRoundTripsToMove * follower.round_trip : 0s;
    const bool stands_still = standstill_.Note(awake, follower.delay) > patience + moving;
    const bool drags = drag_.Note(awake, follower.delay > patience, 2 * longest);
    return stands_still || drags || follower.delay > longest || follower.held_back > kLongestBackPressure;
  }

 private:
  const Config& config_;
  Standstill standstill_;
  Drag drag_;
};

}  // namespace hitless::pair
