#pragma once

#include <utility>

#include "sctp/context/context.h"

namespace hitless::sctp {

// Decides when an established peer gets a COOKIE ACK again. RFC 9260, 5.2.5 has it discard the chunk. But usrsctp also
// clears the association's error count, and starts the retransmission timer if anything is unacknowledged. A SACK that
// acknowledges nothing new does neither. See journal/bug-peer-never-resends.md.
class Reassurance {
 public:
  // A peer that sends heartbeats and no DATA is idle, or has lost its timer. We cannot tell which. While we are
  // behind, its DATA may also be waiting for us.
  void OnHeartbeat(const Context& context, Instant last_data_at) {
    due_ |= context.common.lateness.is_behind()
                ? std::max(last_data_at, context.started) <= context.now - kSilenceIfBehind
                : last_data_at <= context.now - kSilence;
  }
  // After a takeover, the peer writes to the dead address until a heartbeat of its own has confirmed ours (5.4).
  void BeginRepeats(const Context& context) {
    const int64_t next = (context.now - context.started) / kRepeatInterval + 1;
    next_repeat_ = next <= kRepeats ? static_cast<uint8_t>(next) : 0;
  }

  bool Poll(const Context& context, const Tcb& tcb) {
    if (tcb.steering.HasReached(context.config.side)) next_repeat_ = 0;
    const bool repeats = deadline(context) <= context.now;
    if (repeats) BeginRepeats(context);
    return std::exchange(due_, false) || repeats;
  }
  Instant deadline(const Context& context) const {
    return next_repeat_ == 0 ? kNever : context.started + next_repeat_ * kRepeatInterval;
  }

 private:
  static constexpr Duration kSilence = 500ms;
  static constexpr Duration kSilenceIfBehind = 1s;
  static constexpr Duration kRepeatInterval = 400ms;  // A peer with carrier timers gives up after 0.7 s,
  static constexpr uint8_t kRepeats = 3;              // and sends a heartbeat every 1.2 s.

  uint8_t next_repeat_ = 0;  // its number, if there is one
  bool due_ = false;
};

}  // namespace hitless::sctp
