#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "sctp/state/tcb.h"

namespace hitless::sctp {

// Spaces out the SACKs that report a hole which the peer's retransmissions fail to fill.
//
// usrsctp sends a chunk again for every third such SACK, and aborts after 30 sends. Behind a port that drops large
// packets, a busy association would get there in a third of a second, before the pair has left that port. So this
// departs from RFC 9260, 6.7, but only after many round trips, when an ordinary loss would long have been made good.
class HoleBrake {
 public:
  static constexpr int kFreeReports = 30;
  static constexpr Duration kPause = 40ms;  // The peer's remaining sends then last for two seconds.

  HoleBrake(Tsn before_hole, Instant now) : before_hole_(before_hole), first_reported_at_(now) {}

  Tsn before_hole() const { return before_hole_; }

  // Returns whether this SACK has put the brake on.
  bool OnReported(Instant now, Duration round_trip) {
    reports_ = std::min(reports_ + 1, kFreeReports);
    if (reports_ < kFreeReports || now - first_reported_at_ < kFreeRoundTrips * std::max(round_trip, kLeastRoundTrip)) {
      return false;
    }
    return std::exchange(next_sack_at_, now + kPause) == kLongAgo;
  }

  // A SACK that tells of the hole's filling never waits.
  Instant NextSackAt(const ReceivedTsns& received) const {
    return received.cumulative() == before_hole_ ? next_sack_at_ : kLongAgo;
  }

 private:
  static constexpr int kFreeRoundTrips = 8;
  static constexpr Duration kLeastRoundTrip = 2ms;

  Tsn before_hole_;
  Instant first_reported_at_;
  Instant next_sack_at_ = kLongAgo;
  int reports_ = 0;
};

}  // namespace hitless::sctp
