#pragma once

#include "base/time.h"
#include "sctp/state/tcb.h"

namespace hitless::sctp {

// Tells a hole that the peer will fill from one that it never will, because we acknowledged those TSNs and then forgot.
//
// A peer discards a SACK whose cumulative TSN is behind an earlier one (RFC 9260, 6.2.1 D). So we gap-acknowledge the
// first chunk beyond the hole, with a HEARTBEAT behind the SACK whose answer shows that the packet arrived. A peer that
// still resends that chunk has discarded the SACK. Loss, in whatever pattern, only delays the verdict.
//
// A hole that is filled proves little, because that packet may be from before the failure. So each later hole is
// watched too, for as far as the forgotten TSNs may have reached.
class InboundProbation {
 public:
  enum class Verdict { kOpen, kSound, kForgotten };

  // For each DATA chunk, once the receiver has dealt with it.
  Verdict OnData(Tsn tsn, bool duplicate, const Tcb& tcb, Instant now);
  void OnGapsHidden();  // The peer may now rightly resend anything.
  // The peer has resent a chunk beyond the present hole.
  bool has_suspect(const Tcb& tcb) const { return repeated_ && before_hole_ == tcb.inbound.received.cumulative(); }
  // Whether a SACK and a HEARTBEAT must leave now, in one packet.
  bool PollQuestion(Instant now);
  void OnHeartbeatAck(Instant sent_at, Instant now);

 private:
  bool IsPassedOver(Instant now);  // for each later chunk that comes again

  Tsn before_hole_;
  std::optional<Tsn> witness_;  // the lowest seen beyond the hole, since a timeout resends the earliest (6.3.3 E3)
  Instant witness_came_at_;
  Instant passed_over_at_ = kNever;
  Instant asked_at_ = kNever;
  Instant heeded_from_ = kNever;  // what arrives later left the peer after it had the SACK
  uint8_t defiances_ = 0;
  bool repeated_ = false;
  bool reneged_ = false;
  bool question_due_ = false;
};

}  // namespace hitless::sctp
