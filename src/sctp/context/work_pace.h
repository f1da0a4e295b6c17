#pragma once

#include <utility>

#include "base/time.h"
#include "sctp/state/tcb.h"

namespace hitless::sctp {

// Spreads out the events that release all that an association holds: a hole that fills, and an end. Thousands can come
// at once, and each may take milliseconds, here or on a standby that must first restate the queue to its WAL.
//
// The clock bounds what they take of the processor. Only the commits show what they take of a disk, and every peer
// waits for those. So they also stop while much of what they have released is not committed.
class WorkPace {
 public:
  // Sizes are in Charge() units. An association that holds no more is not worth a pace.
  static constexpr size_t kLongQueue = 32 * kKiB;

  // Time stands still within a turn, so this also bounds the turn.
  Instant due_at() const { return released_ - committed_ >= kMostUncommitted ? kNever : done_at_ - kAtOnce; }
  void Charge(Instant now, size_t held_bytes, size_t outbound_bytes) {
    done_at_ = std::max(done_at_, now) + 20us + held_bytes * 2ns + outbound_bytes * 3ns;
    released_ += held_bytes + outbound_bytes;
  }

  // The bytes so far. Once the facts of that moment are committed, the node hands the number back.
  uint64_t released() const { return released_; }
  bool OnCommitted(uint64_t released) {
    const bool had_stopped = due_at() == kNever;
    committed_ = released;
    return had_stopped && due_at() != kNever;
  }

 private:
  static constexpr Duration kAtOnce = 1ms;
  static constexpr size_t kMostUncommitted = 8 * kMiB;  // 40 ms of a slow disk

  Instant done_at_ = kLongAgo + kAtOnce;
  uint64_t released_ = 0;
  uint64_t committed_ = 0;
};

// Each kind has a pace of its own, so that a healthy peer's messages never wait for other associations' ends.
struct WorkPaces {
  WorkPace ends;
  WorkPace deliveries;

  using Released = std::pair<uint64_t, uint64_t>;
  Released released() const { return {ends.released(), deliveries.released()}; }
  // Returns whether that lets one go on which had stopped.
  bool OnCommitted(const Released& released) {
    const bool frees_ends = ends.OnCommitted(released.first);
    return deliveries.OnCommitted(released.second) || frees_ends;
  }
};

}  // namespace hitless::sctp
