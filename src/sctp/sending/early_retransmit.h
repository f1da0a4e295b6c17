#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "sctp/state/control.h"

namespace hitless::sctp {

// Times one early retransmission of the earliest chunk, while a window holds back what is behind it.
//
// Nothing more leaves that could draw three SACKs (RFC 5827), so a loss, or that of the last SACKs, would stop the
// whole queue for a timeout. The last chunk has asked for its SACK at once, so a few round trips without progress are
// evidence enough. A peer that has only refused the chunk gets one probe more.
class EarlyRetransmit {
 public:
  // Only the latest counts. One stall of the gate would inflate a smoothed value for a long time.
  void OnRoundTrip(Duration round_trip) {
    wait_ = std::chrono::ceil<Wait>(std::max<Duration>(kRoundTrips * round_trip, kLeastWait));
  }
  void Watch(Tsn earliest, Instant now) {
    if (wait_ > 0s && std::exchange(watched_, Wrap(earliest)) != Wrap(earliest)) deadline_ = now + wait_;
  }
  bool Expire(Tsn earliest, Instant now) {
    if (now < deadline_) return false;
    deadline_ = kNever;
    return watched_ == Wrap(earliest);
  }
  Instant deadline() const { return deadline_; }

 private:
  using Wait = std::chrono::duration<int32_t, std::milli>;  // Every association has one, so it is kept small.

  static constexpr int kRoundTrips = 3;
  static constexpr Duration kLeastWait = 30ms;

  Wait wait_{};
  wire::Tsn watched_{};
  Instant deadline_ = kNever;
};

}  // namespace hitless::sctp
