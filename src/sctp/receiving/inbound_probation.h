#pragma once

#include "base/time.h"
#include "sctp/state/received_tsns.h"

namespace hitless::sctp {

// Tells a hole that the peer will fill from one that it never will, because we acknowledged those TSNs and then forgot.
//
// A peer discards a SACK whose cumulative TSN is behind an earlier one (RFC 9260, 6.2.1 D). So we gap-acknowledge the
// first chunk beyond the hole, with a HEARTBEAT behind the SACK whose answer shows that the packet arrived. A peer that
// still resends that chunk has discarded the SACK. Loss, in whatever pattern, only delays the verdict.
class InboundProbation {
 public:
  enum class Verdict { kOpen, kSound, kForgotten };

  // For each DATA chunk, once the receiver has dealt with it.
  Verdict OnData(Tsn tsn, const ReceivedTsns& received, Instant now);
  // Whether a SACK and a HEARTBEAT must leave now, in one packet.
  bool PollQuestion(Instant now);
  void OnHeartbeatAck(Instant sent_at, Instant now);

 private:
  std::optional<Tsn> witness_;  // the lowest seen beyond the hole, since a timeout resends the earliest (6.3.3 E3)
  Instant asked_at_ = kNever;
  Instant heeded_from_ = kNever;  // what arrives later left the peer after it had the SACK
  uint8_t defiances_ = 0;
  bool question_due_ = false;
};

}  // namespace hitless::sctp
