#pragma once

#include <algorithm>

#include "base/time.h"

namespace hitless::sctp {

// How long a routine SACK waits to share a packet with DATA, or to cover more (RFC 9260, 6.2).
//
// The peer takes the wait for part of the round trip, and at a timeout it resends only what is older than that. The
// rest stays on a dead path until its next, doubled timeout. But a peer that sends often has filled its congestion
// window long before, and has nothing so young. So only its SACKs wait, and only there would the wait save much.
class SackDelay {
 public:
  void OnDataPacket(Instant now) {
    usual_gap_ += (Gap(std::min(now, last_packet_at_ + kLongestGap) - last_packet_at_) - usual_gap_) / 8;
    last_packet_at_ = now;
  }

  // Whether the SACK that is due for `bytes` of DATA should wait. The first call starts the clock. A gateway that is
  // short of time for its packets gives some `extra`, which makes the wait worth while for quieter peers too.
  bool Holds(Instant now, size_t bytes, Duration extra) {
    const Duration delay = kDelay + extra;
    if (deadline_ == kNever) deadline_ = usual_gap_ < kDelaysInBusyGap * delay ? now + delay : now;
    return now < deadline_ && bytes < kMostBytes;
  }
  // The next SACK is to wait, whatever this peer's habits.
  void Postpone(Instant now) {
    deadline_ = now + kDelay;
    postponed_ = true;
  }
  Instant last_packet_at() const { return last_packet_at_; }
  bool postponed() const { return postponed_; }
  Instant last_sack_at() const { return last_sack_at_; }
  void OnSackSent(Instant now) {
    last_sack_at_ = now;
    deadline_ = kNever;
    postponed_ = false;
  }
  Instant deadline() const { return deadline_; }

 private:
  using Gap = std::chrono::duration<int32_t, std::nano>;  // Every association has one, so it is kept small.

  static constexpr size_t kMostBytes = 1000;  // so that a peer whose window is down to one packet can go on
  static constexpr Duration kDelay = 10ms;
  static constexpr double kDelaysInBusyGap = 2.5;
  static constexpr Duration kLongestGap = 200ms;

  Instant last_packet_at_ = kLongAgo;
  Instant last_sack_at_ = kLongAgo;
  Instant deadline_ = kNever;
  Gap usual_gap_ = kLongestGap;
  bool postponed_ = false;
};

}  // namespace hitless::sctp
