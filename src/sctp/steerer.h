#pragma once

#include "sctp/bundler.h"
#include "sctp/ending.h"
#include "sctp/paths.h"
#include "wire/asconf.h"

namespace hitless::sctp {

// Asks the peer to make our side's address its primary whenever it is not known to be (RFC 5061, 5.1 and 5.4).
// It never deletes the other address: that strands messages in Linux, and the mate will want it back.
class Steerer {
 public:
  Steerer(Context& context, const Tcb& tcb, Paths& paths) : context_(context), tcb_(tcb), paths_(paths) {}

  Outcome OnAck(const wire::Asconf& ack);
  // The peer has reported that it does not know the chunk after all.
  void OnUnrecognized();
  // Sends an unanswered request again without waiting for its timer.
  void Repeat() { retransmit_at_ = kNever; }

  void Flush(Bundler& bundler);
  Instant deadline() const { return retransmit_at_; }

 private:
  void Conclude(bool obeyed);
  const IpAddress* AddressOf(Side side) const;

  Context& context_;
  const Tcb& tcb_;
  Paths& paths_;
  Instant retransmit_at_ = kNever;  // T-4
  uint8_t timeouts_ = 0;
};

}  // namespace hitless::sctp
