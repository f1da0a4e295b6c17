#include "pair/witnesses.h"

namespace hitless::pair {

void Witnesses::Step(bool accusing, const Testimony& testimony) {
  watching_ = true;
  const Doubt doubt = FindDoubt();
  // What they said before matters got worse shows nothing.
  if (doubt > std::exchange(doubt_, doubt)) Call(testimony);
  // Nor does an answer from before a pause. A node whose every turn is that long must still come to act.
  const Duration away = context_.watch.now() - std::exchange(stepped_at_, context_.watch.now());
  const bool has_asked_before = doubt_ != Doubt::kNone ? called_at_ < stepped_at_ : accusing_since_.has_value();
  if (has_asked_before && away > context_.mate.shared().suspect_after && asked_again_ != question_)
    asked_again_ = question_ = context_.arbiter.AskNow();
  // The same trouble can take away the lease or the address. What the peers said before that must then stand.
  const Instant asked_since = testimony.can_probe ? called_at_ : first_called_at_.value_or(called_at_);
  if (testimony.peers_proven_at >= asked_since) awaits_peers_ = false;
  if (doubt_ == Doubt::kNone) ForgetCallsIfInTouch();
  // A busy primary stops reading requests once its log to a dead standby is full, and so would never see the answer.
  // That does not undo a silence to which it has already listened.
  if (testimony.reads_applications) listened_until_ = context_.watch.now();
  const bool has_listened =
      listened_until_ >= called_at_ + kApplicationAnswersIn * context_.mate.shared().suspect_after;
  if (testimony.application_proven_at >= called_at_ || (!testimony.reads_applications && !has_listened))
    awaits_application_ = false;
  holds_address_ = testimony.holds_address;
  if (!accusing) return accusing_since_.reset();
  if (!accusing_since_) {
    accusing_since_ = context_.watch.awake();
    if (!in_doubt()) question_ = context_.arbiter.AskNow();
  }
  if (!context_.arbiter.HasAnswered(question_)) context_.arbiter.Insist();
}

void Witnesses::Dismiss() {
  watching_ = false;
  doubt_ = Doubt::kNone;
  ForgetCallsIfInTouch();
  accusing_since_.reset();
}

// One silence can outlast a role, and so must the answers that were given in it.
void Witnesses::ForgetCallsIfInTouch() {
  if (context_.watch.now() - context_.mate.since_round_trip() > called_at_) first_called_at_.reset();
}

Witnesses::Doubt Witnesses::FindDoubt() const {
  if (context_.mate.has_died() || UntilSilence() <= 0s) return Doubt::kSilence;
  return context_.mate.LogNetwork() ? Doubt::kNone : Doubt::kNoLink;
}

// A silence must be longer than the jitter of two nodes' heartbeats can make it. But a probe must leave under the
// lease, so if that is about to run out, one missed heartbeat is enough.
Duration Witnesses::UntilSilence() const {
  const Duration interval = context_.mate.shared().heartbeat_interval;
  const Duration silence = context_.mate.since_round_trip();
  if (context_.mate.node_status().lease == 0s) return interval * 5 / 2 - silence;  // It is withheld, and not late.
  const Duration until_lease_ends = context_.mate.lease_held().until - context_.watch.now() - interval / 4;
  return std::clamp(until_lease_ends, interval * 5 / 4 - silence, interval * 5 / 2 - silence);
}

void Witnesses::Call(const Testimony& testimony) {
  called_at_ = context_.watch.now();
  if (!first_called_at_) first_called_at_ = called_at_;
  question_ = context_.arbiter.AskNow();
  const Duration wait = kHandicapWithoutPeers * context_.mate.shared().suspect_after;
  awaits_peers_ = testimony.peers_answer_in < std::max(kFarthestPeers, wait / 2);
  peers_round_trip_ = awaits_peers_ ? std::min(testimony.peers_answer_in, kFarthestPeers) : 0s;
  knows_no_peer_ = testimony.knows_no_peer;
  awaits_application_ = testimony.reads_applications;
  had_application_ = testimony.application_proven_at >= *first_called_at_ - context_.config.application_silence();
}

Duration Witnesses::handicap() const {
  if (context_.mate.has_died()) return 0s;  // Nobody fitter is left to go first.
  // With adoption a standby gives up its address when the link fails, so it may be unable to show that it is better.
  const bool excused = !holds_address_ && context_.mate.node_status().lacks_peers;
  const int for_peers = knows_no_peer_ ? kHandicapKnowingNoPeer : awaits_peers_ && !excused ? kHandicapWithoutPeers : 0;
  const int if_unanswered = had_application_ ? kHandicapForLostApplication : kHandicapWithoutApplication;
  const int for_application = awaits_application_ ? if_unanswered : 0;
  const int units = for_peers + for_application;
  return units > 0 ? peers_round_trip_ + units * context_.mate.shared().suspect_after : 0s;
}

bool Witnesses::allow_acting() const {
  return accusing_since_ && heard_arbiter() && (!in_doubt() || accusing_for() >= handicap());
}

bool Witnesses::fail_us() const {
  const Duration wait = (awaits_peers_ ? peers_round_trip_ : 0s) + kPleadAfter * context_.mate.shared().suspect_after;
  return accusing_since_ && in_doubt() && !allow_acting() && accusing_for() >= wait;
}

Instant Witnesses::deadline() const {
  if (!watching_ || doubt_ == Doubt::kSilence) return kNever;
  return context_.watch.now() + UntilSilence();
}

}  // namespace hitless::pair
