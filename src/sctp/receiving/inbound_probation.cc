#include "sctp/receiving/inbound_probation.h"

namespace hitless::sctp {
namespace {

// A chunk that left before the HEARTBEAT ACK may arrive after it, by this much or by a round trip.
constexpr Duration kLeastOvertaking = 50ms;
constexpr Duration kLongestAnswer = 1s;
// One can still be the work of a network that reorders or duplicates.
constexpr uint8_t kDefiancesForProof = 2;

}  // namespace

InboundProbation::Verdict InboundProbation::OnData(Tsn tsn, bool duplicate, const Tcb& tcb, Instant now) {
  const ReceivedTsns& received = tcb.inbound.received;
  if (!tcb.doubts_inbound()) return Verdict::kSound;
  if (before_hole_ != received.cumulative()) {
    *this = {};
    before_hole_ = received.cumulative();
  }
  if (tsn <= before_hole_.next()) return Verdict::kOpen;
  // A chunk that we refused is rightly sent again, unless the peer has skipped further than we can acknowledge.
  const bool beyond_reach = tsn > received.highest().next() && !received.CanAdd(tsn);
  if (!received.Contains(tsn) && !beyond_reach) return Verdict::kOpen;
  // A witness from before the failure never comes again. Then the peer's timeouts begin with a later chunk.
  const bool passed_over = (duplicate || beyond_reach) && (now >= heeded_from_ || now - kLongestAnswer >= asked_at_);
  if (witness_ && tsn > *witness_ && !reneged_ && !passed_over) return Verdict::kOpen;

  repeated_ = repeated_ || duplicate || witness_ == tsn;
  if (std::exchange(witness_, tsn) != tsn || reneged_) {
    reneged_ = false;
    defiances_ = 0;
  } else if (now >= heeded_from_) {
    if (++defiances_ == kDefiancesForProof) return Verdict::kForgotten;
  } else if (heeded_from_ != kNever) {
    return Verdict::kOpen;
  }
  asked_at_ = heeded_from_ = kNever;
  question_due_ = true;
  return Verdict::kOpen;
}

void InboundProbation::OnGapsHidden() {
  reneged_ = true;
  question_due_ = false;
}

bool InboundProbation::PollQuestion(Instant now) {
  if (question_due_) asked_at_ = now;
  return std::exchange(question_due_, false);
}

void InboundProbation::OnHeartbeatAck(Instant sent_at, Instant now) {
  if (sent_at == asked_at_) heeded_from_ = now + std::max(kLeastOvertaking, now - sent_at);
}

}  // namespace hitless::sctp
