#include "sctp/receiving/inbound_probation.h"

namespace hitless::sctp {
namespace {

// A chunk that left before the HEARTBEAT ACK may arrive after it, by this much or by a round trip.
constexpr Duration kLeastOvertaking = 50ms;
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
  if (witness_ && tsn > *witness_ && !reneged_ && !((duplicate || beyond_reach) && IsPassedOver(now)))
    return Verdict::kOpen;
  witness_came_at_ = now;
  passed_over_at_ = kNever;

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

// A witness from before the failure never comes again, and the peer's timeouts begin with a later chunk. But one that
// the peer does resend can be overtaken, so it is given up only after a whole burst has lacked it.
bool InboundProbation::IsPassedOver(Instant now) {
  if (now >= witness_came_at_ + kLeastOvertaking) passed_over_at_ = std::min(passed_over_at_, now);
  return now - kLeastOvertaking >= passed_over_at_;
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
