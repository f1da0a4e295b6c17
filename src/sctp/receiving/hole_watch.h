#pragma once

#include "base/time.h"
#include "sctp/state/tcb.h"

namespace hitless::sctp {

// Notices when the peer has stopped trying to fill a hole.
//
// When both of its paths time out, usrsctp can lose count of the chunks that it has marked for retransmission. If gap
// blocks cover all the rest, nothing is in flight, no timer runs, and the stream waits for ever. Only a timeout makes
// it count again. So our SACKs then leave the gap blocks out until it retransmits something. To the peer that is
// reneging (RFC 9260, 6.2), but we keep every chunk.
class HoleWatch {
 public:
  // Longer than the peer's second timeout. Its first may skip the hole, and the rest has moved to another path by then.
  // To put that rest back in flight fills the path's window, and a retransmission that was about to come cannot leave.
  static constexpr Duration kTimeout = 5s;
  // The outage before a resumption has used those timeouts up, and is what makes a peer forget.
  static constexpr Duration kTimeoutAfterOutage = 2s;
  // Longer than any timeout. The probation needs to see what the peer makes of our gap blocks, so it is left alone once
  // the peer has shown that its timer runs.
  static constexpr Duration kProbationTimeout = 90s;

  void SetOnProbation(bool on_probation) { on_probation_ = on_probation; }
  bool on_probation() const { return on_probation_; }
  bool hides_gaps() const { return hides_gaps_; }
  Instant deadline() const { return deadline_; }

  // A recent chunk may only have been overtaken or duplicated on its way.
  void OnOutOfOrder(Tsn tsn) {
    if (tsn <= Unwrap(newest_old_, tsn)) OnRetransmission();
  }
  void OnRetransmission() {
    deadline_ = kNever;
    hides_gaps_ = false;
  }

  // Returns whether a SACK must go now.
  bool Check(const Tcb& tcb, Instant now) {
    if (tcb.inbound.received.ranges().empty()) return false;
    if (deadline_ != kNever && now < deadline_) return false;
    const Tsn highest = tcb.inbound.received.highest();
    hides_gaps_ = deadline_ != kNever;
    // Later chunks grow old too, since a peer that discards our SACKs may resend nothing else.
    newest_old_ = hides_gaps_ ? newest_old_ + recent_ : Wrap(highest);
    recent_ = static_cast<uint16_t>(highest - Unwrap(newest_old_, highest));
    has_hidden_gaps_ |= hides_gaps_;
    deadline_ = now + Timeout(tcb);
    return hides_gaps_;
  }

 private:
  Duration Timeout(const Tcb& tcb) const {
    if (on_probation_ && has_hidden_gaps_ && !hides_gaps_) return kProbationTimeout;
    return on_probation_ && !tcb.steering.offered ? kTimeoutAfterOutage : kTimeout;
  }

  Instant deadline_ = kNever;
  wire::Tsn newest_old_{};  // Whatever comes again up to here has been retransmitted.
  uint16_t recent_ = 0;     // how far beyond that we had received at the last deadline
  bool hides_gaps_ : 1 = false;
  bool has_hidden_gaps_ : 1 = false;
  bool on_probation_ : 1 = false;
};

}  // namespace hitless::sctp
