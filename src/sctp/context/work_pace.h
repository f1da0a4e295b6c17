#pragma once

#include "base/time.h"
#include "sctp/state/tcb.h"

namespace hitless::sctp {

// Spreads out the events that release all that an association holds: a hole that fills, and an end. Thousands can come
// at once, and each may take milliseconds, here or on a standby that must first restate the queue to its WAL.
class WorkPace {
 public:
  // Both sizes are in Charge() units.
  static Duration OfReleasing(size_t held_bytes, size_t outbound_bytes) {
    return 20us + held_bytes * 2ns + outbound_bytes * 3ns;
  }
  static Duration OfClosing(const Tcb& tcb) { return OfReleasing(tcb.held.bytes(), tcb.outbound.bytes()); }

  // Time stands still within a turn, so this also bounds the turn.
  Instant due_at() const { return done_at_ - kAtOnce; }
  void Charge(Instant now, Duration work) { done_at_ = std::max(done_at_, now) + work; }

 private:
  static constexpr Duration kAtOnce = 1ms;

  Instant done_at_ = kLongAgo + kAtOnce;
};

}  // namespace hitless::sctp
