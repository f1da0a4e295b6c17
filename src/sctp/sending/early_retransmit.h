#pragma once

#include <utility>

#include "base/time.h"
#include "sctp/state/control.h"

namespace hitless::sctp {

// Times one early retransmission of the earliest chunk, while the peer's window holds back what is behind it.
//
// So little is in flight then that a loss never draws three SACKs (RFC 5827), and each would stop the whole queue for a
// timeout. The last chunk has asked for its SACK at once, so a few round trips without progress are evidence
// enough. A peer that has only refused the chunk gets one probe more.
class EarlyRetransmit {
 public:
  static constexpr size_t kMostChunksInFlight = 3;

  void Watch(Tsn earliest, Instant deadline) {
    if (std::exchange(watched_, earliest) != earliest) deadline_ = deadline;
  }
  bool Expire(Tsn earliest, Instant now) {
    if (now < deadline_) return false;
    deadline_ = kNever;
    return watched_ == earliest;
  }
  Instant deadline() const { return deadline_; }

 private:
  Tsn watched_{};
  Instant deadline_ = kNever;
};

}  // namespace hitless::sctp
