#include "pair/witnesses.h"

namespace hitless::pair {
namespace {

// In units of Config::suspect_after, from when a node first wants to act. Without the peers every association would
// end, so a primary that lacks them must let even a standby go first that hears its plea and lacks the application.
constexpr int kPleadAfter = 1;
constexpr int kHandicapWithoutApplication = 2;
constexpr int kHandicapWithoutPeers = 5;
// With nobody to ask, a node goes after a mate that a peer has answered, and before one that is not answered. Only one
// of the two may know of an association that has just opened or closed.
constexpr int kHandicapWithNobodyToAsk = 2;
static_assert(kPleadAfter < kHandicapWithNobodyToAsk);
static_assert(kHandicapWithNobodyToAsk + kHandicapWithoutApplication < kHandicapWithoutPeers);
static_assert(kPleadAfter < kHandicapWithoutApplication);
static_assert(kPleadAfter + kHandicapWithoutApplication < kHandicapWithoutPeers);

}  // namespace

void Witnesses::Step(bool accusing, const Testimony& testimony) {
  watching_ = true;
  const Doubt doubt = FindDoubt();
  // What they said before matters got worse shows nothing.
  if (doubt > std::exchange(doubt_, doubt)) Call(testimony);
  // The same trouble can take away the lease or the address. What the peers said before that must then stand.
  const Instant asked_since = testimony.can_probe ? called_at_ : first_called_at_.value_or(called_at_);
  if (testimony.peers_proven_at >= asked_since) awaits_peers_ = false;
  if (doubt_ == Doubt::kNone && context_.watch.now() - context_.mate.since_round_trip() > called_at_) {
    first_called_at_.reset();
  }
  if (testimony.application_heard_at >= called_at_) awaits_application_ = false;
  has_peers_ = testimony.has_peers;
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
  first_called_at_.reset();
  accusing_since_.reset();
}

Witnesses::Doubt Witnesses::FindDoubt() const {
  if (context_.mate.has_died() || UntilSilence() <= 0s) return Doubt::kSilence;
  return context_.mate.LogNetwork() ? Doubt::kNone : Doubt::kNoLink;
}

// A silence must be longer than the jitter of two nodes' heartbeats can make it. But a probe must leave under the
// lease, so if that is about to run out, one missed heartbeat is enough.
Duration Witnesses::UntilSilence() const {
  const Duration interval = context_.config.heartbeat_interval;
  const Duration silence = context_.mate.since_round_trip();
  if (context_.mate.stance().lease == 0s) return interval * 5 / 2 - silence;  // It is withheld, and not late.
  const Duration until_lease_ends = context_.mate.lease_held().until - context_.watch.now() - interval / 4;
  return std::clamp(until_lease_ends, interval * 5 / 4 - silence, interval * 5 / 2 - silence);
}

void Witnesses::Call(const Testimony& testimony) {
  called_at_ = context_.watch.now();
  if (!first_called_at_) first_called_at_ = called_at_;
  question_ = context_.arbiter.AskNow();
  // An answer that cannot come in time is not worth a wait.
  const Fitness& mate = context_.mate.stance().fitness;
  awaits_peers_ = testimony.peers_answer_in < kHandicapWithoutPeers * context_.config.suspect_after / 2;
  awaits_application_ = testimony.reads_applications && (testimony.applications | mate.applications) != 0;
}

Duration Witnesses::handicap() const {
  if (context_.mate.has_died()) return 0s;  // Nobody fitter is left to go first.
  const Stance& mate = context_.mate.stance();
  // With adoption a standby gives up its address when the link fails, so it may be unable to show that it is better.
  const int if_unanswered = holds_address_ || !mate.lacks_peers ? kHandicapWithoutPeers : 0;
  const int for_peers = !awaits_peers_ ? 0 : has_peers_ ? if_unanswered : kHandicapWithNobodyToAsk;
  // Pings show only that we hear an application. If the mate hears one, and not us on that network, we are mute there.
  const bool mute_on_management = context_.mate.alive() && mate.fitness.applications != 0 &&
                                  mate.hears[Index(Network::kLink)] && !mate.hears[Index(Network::kManagement)];
  const int for_application = awaits_application_ || mute_on_management ? kHandicapWithoutApplication : 0;
  return (for_peers + for_application) * context_.config.suspect_after;
}

bool Witnesses::allow_acting() const {
  if (!accusing_since_) return false;
  return doubt_ == Doubt::kNone || (context_.arbiter.HasAnswered(question_) && accusing_for() >= handicap());
}

bool Witnesses::fail_us() const {
  return accusing_since_ && !allow_acting() && accusing_for() >= kPleadAfter * context_.config.suspect_after;
}

Instant Witnesses::deadline() const {
  if (!watching_ || doubt_ == Doubt::kSilence) return kNever;
  return context_.watch.now() + UntilSilence();
}

}  // namespace hitless::pair
