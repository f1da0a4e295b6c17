#include "sctp/sending/sender.h"

namespace hitless::sctp {
namespace {

// A peer's window update may be lost or never sent, so probes that it answers do not back off for long.
constexpr Duration kLongestProbeBackOff = 500ms;

bool Has(uint8_t destinations, size_t index) { return (destinations >> index & 1) != 0; }

}  // namespace

Outcome Sender::OnSack(const wire::Sack& sack) { return Acknowledge(sack.cumulative, &sack); }

// Where nothing is amiss, only these steps of Acknowledge are left.
Outcome Sender::OnSackWithoutGaps(wire::Tsn wrapped, uint32_t window) {
  const OutboundPosition& position = tcb_.outbound.position();
  const Tsn cumulative = Unwrap(wrapped, position.acknowledged);
  const bool nothing_amiss = position.acknowledged < cumulative && cumulative < outstanding_.horizon() &&
                             outstanding_.all_in_flight() && !fast_recovery_until_ && !IsPeerWindowClosed() &&
                             window >= tcb_.max_fragment_size();
  if (!nothing_amiss) return OnSack({.cumulative = wrapped, .window = window});
  context_.recorder.RecordFresh(SendsAcknowledged{tcb_.id, cumulative, tcb_.outbound.LastConfirmedBy(cumulative)});
  timeouts_of_earliest_ = 0;
  peer_window_ = window;
  refused_ = position_unknown_ = false;
  closing_.OnSackWithoutGaps();
  paths_.OnPeerHeard();
  OnProgress(outstanding_.OnCumulativeAck(cumulative));
  return std::nullopt;
}

Outcome Sender::OnCumulativeAck(wire::Tsn cumulative) { return Acknowledge(cumulative, nullptr); }

// RFC 9260, 6.2.1 D.
Outcome Sender::Acknowledge(wire::Tsn wrapped, const wire::Sack* sack) {
  const OutboundPosition& position = tcb_.outbound.position();
  const Tsn cumulative = Unwrap(wrapped, position.acknowledged);
  if (cumulative < position.acknowledged) return std::nullopt;
  if (cumulative >= outstanding_.horizon()) {
    // The peer is broken, or we have been deposed and it has heard from our successor. We cannot tell which.
    Ending ending = Ending::Violation("a TSN was acknowledged that was never sent");
    ending.state_in_doubt = true;
    return ending;
  }

  const bool advanced = cumulative > position.acknowledged;
  if (advanced) {
    timeouts_of_earliest_ = 0;
    context_.recorder.Record(SendsAcknowledged{tcb_.id, cumulative, tcb_.outbound.LastConfirmedBy(cumulative)});
  }
  Outstanding::Progress progress = outstanding_.OnCumulativeAck(cumulative);
  const bool had_gaps = outstanding_.has_gaps();
  const size_t lost_before = outstanding_.chunks_lost();
  if (fast_recovery_until_ && cumulative >= *fast_recovery_until_) fast_recovery_until_.reset();
  // Without news of the gaps, a chunk that the cumulative TSN stops just short of has still been reneged on.
  if (sack || (advanced && outstanding_.size() != 0 && outstanding_.IsAcknowledged(cumulative.next()))) {
    outstanding_.OnGapBlocks(sack ? sack->gaps : std::span<const wire::GapBlock>(), fast_recovery_until_ && advanced,
                             progress);
  }
  if (sack && sack->gaps.empty()) closing_.OnSackWithoutGaps();
  if (sack) OnWindow(sack->window, progress.highest.has_value());
  if (sack || progress.earliest_acknowledged != 0 || outstanding_.size() == 0) position_unknown_ = false;
  if (sack || advanced) paths_.OnPeerHeard();
  if (sack) OnDuplicates(sack->duplicates);
  OnProgress(progress);
  if (progress.lost != 0) OnLoss(progress.lost);
  NoteWork(sack && (had_gaps || !sack->gaps.empty()),
           outstanding_.chunks_lost() - std::min(lost_before, outstanding_.chunks_lost()));
  return std::nullopt;
}

// The peer was only slow. Without slow start the window would grow by one packet in each of its long round trips.
void Sender::OnDuplicates(std::span<const wire::Tsn> duplicates) {
  if (!timeout_ || std::ranges::count(duplicates, timeout_->chunk) == 0) return;
  paths_.destinations()[timeout_->destination].congestion.RestoreThreshold(timeout_->former_threshold);
  timeout_.reset();
}

void Sender::NoteWork(bool walked, size_t newly_lost) {
  constexpr size_t kMostResentAtOnce = 64;
  if (walked || newly_lost > 0) context_.work += work::kOutstandingChunk * outstanding_.size();
  context_.work += work::kRetransmission * std::min(newly_lost, kMostResentAtOnce);
}

void Sender::OnWindow(uint32_t window, bool progressed) {
  const bool reopened = IsPeerWindowClosed() && window > peer_window_ && !progressed;
  peer_window_ = window;
  // What is in flight met a closed window, so it need not wait for the timer.
  if (reopened && !IsPeerWindowClosed()) outstanding_.MarkLost();
  // A peer may also refuse DATA while it shows an open window, as usrsctp does with 512 chunks queued.
  refused_ = IsPeerWindowClosed() || (timed_out_ && !progressed && !reopened);
  if (!refused_ && !reopened) return;
  for (Destination& each : paths_.destinations()) {
    if (each.retransmit_at != kNever) each.rto.LimitBackOff(kLongestProbeBackOff);
  }
}

void Sender::OnProgress(const Outstanding::Progress& progress) {
  if (progress.highest) timed_out_ = resend_on_heartbeat_ = false;
  if (timed_.sent_at != kNever && outstanding_.IsAcknowledged(timed_.tsn)) {
    paths_.destinations()[timed_destination_].rto.Measure(context_.now - timed_.sent_at);
    early_.OnRoundTrip(context_.now - timed_.sent_at);
    timed_ = {};
  }
  for (size_t index = 0; index < paths_.destinations().size(); ++index) {
    Destination& destination = paths_.destinations()[index];
    if (progress.bytes[index] != 0) {
      paths_.OnAnswer(paths_.DataPathTo(index));
      if (!fast_recovery_until_) destination.congestion.OnAcknowledged(progress.bytes[index]);
    }
    // RFC 9260, 6.3.2 R2 to R4.
    if (outstanding_.flight(index) == 0) {
      destination.retransmit_at = kNever;
      destination.congestion.OnAllAcknowledged();
    } else if (Has(progress.earliest_acknowledged, index) || destination.retransmit_at == kNever) {
      destination.retransmit_at = context_.now + destination.rto.value();
    }
  }
}

// RFC 9260, 7.2.4.
void Sender::OnLoss(uint8_t destinations) {
  ++context_.counters.fast_retransmits;
  fast_retransmit_due_ = true;
  timeout_.reset();
  if (fast_recovery_until_) return;
  fast_recovery_until_ = Previous(outstanding_.horizon());
  for (size_t index = 0; index < paths_.destinations().size(); ++index) {
    if (Has(destinations, index)) paths_.destinations()[index].congestion.OnLoss();
  }
}

}  // namespace hitless::sctp
