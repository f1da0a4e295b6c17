#pragma once

#include "base/time.h"
#include "sctp/state/tcb.h"

namespace hitless::sctp {

// Notices when the peer has stopped trying to fill a hole.
//
// When both of its paths time out, usrsctp can lose count of the chunks that it has marked for retransmission. If gap
// blocks cover all the rest, nothing is in flight, no timer runs, and the stream waits for ever. Only a timeout makes
// it count again. So our SACKs leave the gap blocks out: first briefly, and later until it retransmits something.
// Between the two they leave out only the newest chunk, which keeps the timer running without filling the peer's
// congestion window. To the peer that is reneging (RFC 9260, 6.2), but we keep every chunk.
class HoleWatch {
 public:
  // A peer with short timers (RTO.Max up to 0.4 s) has a timeout in the brief spell. One with RFC 9260's has none for
  // it, and its own come before and after it, at 1 s and 2 s.
  static constexpr Duration kBriefSpellAfter = 1250ms;
  static constexpr Duration kBriefSpell = 500ms;
  // Longer than the peer's second timeout. Its first may skip the hole, and the rest has moved to another path by then.
  // To put that rest back in flight fills the path's window, and a retransmission that was about to come cannot leave.
  static constexpr Duration kTimeout = 5s;

  bool hides_gaps() const { return phase_ == Phase::kHidingBriefly || phase_ == Phase::kHiding; }
  bool hides_newest() const { return phase_ == Phase::kWaiting && !has_recounted_; }
  Instant deadline() const { return deadline_; }

  // A recent chunk may only have been overtaken or duplicated on its way.
  void OnOutOfOrder(Tsn tsn, bool is_duplicate) {
    has_recounted_ = is_duplicate && (has_recounted_ || phase_ == Phase::kWaiting);
    if (tsn <= Unwrap(newest_old_, tsn)) Enter(Phase::kIdle, kNever);
  }

  // Returns whether a SACK must go now.
  bool Check(const Tcb& tcb, Instant now) {
    if (tcb.inbound.received.ranges().empty()) return false;
    if (phase_ != Phase::kIdle && now < deadline_) return false;
    const Tsn highest = tcb.inbound.received.highest();
    switch (phase_) {
      case Phase::kIdle:
        newest_old_ = Wrap(highest);
        recent_ = 0;
        Enter(Phase::kYoung, now + kBriefSpellAfter);
        return false;
      case Phase::kYoung:
        Enter(Phase::kHidingBriefly, now + kBriefSpell);
        break;
      case Phase::kHidingBriefly:
        Enter(Phase::kWaiting, now + (kTimeout - kBriefSpell - kBriefSpellAfter));
        break;
      case Phase::kWaiting:
      case Phase::kHiding:
        // Later chunks grow old too, since the peer may resend nothing else.
        newest_old_ = newest_old_ + recent_;
        recent_ = static_cast<uint16_t>(highest - Unwrap(newest_old_, highest));
        Enter(Phase::kHiding, now + kTimeout);
        break;
    }
    return true;
  }

 private:
  enum class Phase : uint8_t { kIdle, kYoung, kHidingBriefly, kWaiting, kHiding };

  void Enter(Phase phase, Instant until) {
    phase_ = phase;
    deadline_ = until;
  }

  Instant deadline_ = kNever;
  wire::Tsn newest_old_{};  // Whatever comes again up to here has been retransmitted.
  uint16_t recent_ = 0;     // how far beyond that we had received at the last deadline
  Phase phase_ = Phase::kIdle;
  bool has_recounted_ = false;  // and has left this hole open. More timeouts would only use up a chunk's sends.
};

}  // namespace hitless::sctp
