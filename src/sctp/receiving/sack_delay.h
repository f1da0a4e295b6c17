#pragma once

#include <algorithm>
#include <bit>

#include "base/time.h"

namespace hitless::sctp {

// How long a routine SACK waits to share a packet with DATA, or to cover more (RFC 9260, 6.2).
//
// The peer takes the wait for part of the round trip, and at a timeout it resends only what is older than that. The
// rest stays on a dead path until its next, doubled timeout. But a peer that sends often has filled its congestion
// window long before, and has nothing so young. So its SACKs wait. So do those of a peer whose messages are mostly
// answered at once, since the answer ends the wait early and spares a packet.
class SackDelay {
 public:
  void OnDataPacket(Instant now) {
    usual_gap_ += (std::min(now, last_packet_at_ + kLongestGap) - last_packet_at_ - usual_gap_) / 8;
    last_packet_at_ = now;
    answered_ <<= 1;
  }
  void OnDataSent(Instant now) { answered_ |= now < last_packet_at_ + kDelay; }

  // Whether the SACK that is due for `bytes` of DATA should wait. The first call fixes the deadline. A gateway that is
  // short of time for its packets gives some `extra`, and then even a quiet peer's waits: of many such, half find
  // company.
  bool Holds(Instant now, size_t bytes, Duration extra) {
    const bool is_worth_it = extra > 0s || usual_gap_ < kBusyGap || std::popcount(answered_) >= kAnsweredOfLastSeven;
    if (deadline_ == kNever) deadline_ = is_worth_it ? last_packet_at_ + kDelay + extra : now;
    return now < deadline_ && bytes < kMostBytes;
  }
  // The next SACK is to wait, whatever this peer's habits.
  void Postpone(Instant now) {
    deadline_ = now + kDelay;
    postponed_ = true;
  }
  Instant last_packet_at() const { return last_packet_at_; }
  bool postponed() const { return postponed_; }
  void OnSackSent() {
    deadline_ = kNever;
    postponed_ = false;
  }
  Instant deadline() const { return deadline_; }

 private:
  static constexpr size_t kMostBytes = 1000;  // so that a peer whose window is down to one packet can go on
  static constexpr Duration kDelay = 10ms;
  static constexpr Duration kBusyGap = 25ms;
  static constexpr Duration kLongestGap = 200ms;
  static constexpr int kAnsweredOfLastSeven = 6;

  Instant last_packet_at_ = kLongAgo;
  Duration usual_gap_ = kLongestGap;
  Instant deadline_ = kNever;
  bool postponed_ = false;
  uint8_t answered_ = 0;  // a bit for each of the latest packets: whether DATA of ours followed within the delay
};

}  // namespace hitless::sctp
