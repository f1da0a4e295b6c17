#pragma once

#include "pair/config.h"
#include "pair/drag.h"

namespace hitless::pair {

// Whether a standby that is heard holds up output for longer than peers should bear; see journal/late-standby.md.
//
// A log that stands still is waited for as a late loop is, which outlasts one timeout of TCP's, though not always its
// backed-off second. One that moves gets longer, for the backlog afterwards, because the peers hear from us meanwhile.
class Lateness {
 public:
  Lateness(const Config& config, Instant awake) : config_(config), drag_(awake) {}

  // `delay` is of the oldest batch that it has not acknowledged.
  bool IsTooMuch(Instant awake, Duration delay) {
    if (std::exchange(oldest_, awake - delay) != awake - delay) moved_at_ = awake;
    const Duration longest = config_.slow_standby + config_.patience;
    const bool drags = drag_.Note(awake, delay > config_.slow_standby, 2 * longest);
    return drags || delay > longest || awake - moved_at_ > std::max(config_.patience, config_.slow_standby);
  }

 private:
  const Config& config_;
  Drag drag_;
  Instant oldest_ = kLongAgo;
  Instant moved_at_ = kLongAgo;
};

}  // namespace hitless::pair
