#pragma once

#include "base/promise.h"
#include "pair/config.h"
#include "pair/lag.h"
#include "pair/progress.h"
#include "pair/standstill.h"

namespace hitless::pair {

// Whether a standby that is heard holds up messages for longer than they should bear; see journal/back-pressure.md.
//
// While the log stands still the peers hear nothing, so it is waited for only as a late loop is. While it moves, each
// commit must still come within the peers' timeouts. Back-pressure sees to that, by making messages wait where they
// come from. If the link or the standby has slowed down, that is a failure, and may go on for as long as the promise of
// 3 s allows. If the load has grown, it may go on for as long as the peers' packets are answered in time.
class Lateness {
 public:
  // The rest of the 3 s is for an estimate that is too low, and for working off what has waited.
  static constexpr Duration kLongestBackPressure = kPromisedStall * 2 / 3;

  // A log that stands still is moved to the other network, and that takes a heartbeat, a handshake and a repeat.
  static constexpr int kRoundTripsToMove = 6;

  Lateness(const Config& config, AwakeTime awake) : config_(config), lag_(awake) {}

  bool IsTooMuch(AwakeTime awake, const FollowerProgress& follower) {
    const Duration timeout = std::max(config_.max_timeout, config_.slow_standby);
    const Duration longest = config_.slow_standby + config_.max_timeout;
    const Duration moving = config_.link_fallback ? kRoundTripsToMove * follower.round_trip : 0s;
    const bool stands_still = standstill_.Note(awake, follower.lateness()) > timeout + moving;
    const bool lags = lag_.Note(awake, follower.lateness() > timeout, 2 * longest);
    const bool peers_would_give_up = follower.lateness() > longest || follower.delay > longest + config_.slow_standby;
    const bool is_mere_load = follower.as_fast_as_ever && follower.packets_wait <= timeout;
    // Unanswered peers repeat their packets, which then wait longer still, so a slowed link cannot be given its 2 s.
    const bool chokes_peers = !follower.as_fast_as_ever && follower.overfull && follower.packets_wait > longest;
    return stands_still || lags || peers_would_give_up || chokes_peers ||
           (follower.held_back > kLongestBackPressure && !is_mere_load);
  }

 private:
  const Config& config_;
  Standstill standstill_;
  Lag lag_;
};

}  // namespace hitless::pair
