#include "pair/witnesses.h"

namespace hitless::pair {
namespace {

// In units of Config::suspect_after, from when a node first wants to act. Without the peers every association would
// end, so a primary that lacks them must let even a standby go first that hears its plea and lacks the application.
constexpr int kPleadAfter = 1;
constexpr int kHandicapWithoutApplication = 2;
constexpr int kHandicapWithoutPeers = 5;
static_assert(kPleadAfter < kHandicapWithoutApplication);
static_assert(kPleadAfter + kHandicapWithoutApplication < kHandicapWithoutPeers);

}  // namespace

void Witnesses::Step(bool accusing, const Testimony& testimony) {
  watching_ = true;
  const Doubt doubt = FindDoubt();
  // What they said before matters got worse shows nothing.
  if (doubt > std::exchange(doubt_, doubt)) Call(testimony);
  if (testimony.peers_proven_at >= called_at_) awaits_peers_ = false;
  if (testimony.application_heard_at >= called_at_) awaits_application_ = false;
  if (!accusing) return accusing_since_.reset();
  if (!accusing_since_) accusing_since_ = context_.watch.awake();
  if (doubt_ != Doubt::kNone && !context_.arbiter.HasAnswered(question_)) context_.arbiter.Insist();
}

void Witnesses::Dismiss() {
  watching_ = false;
  doubt_ = Doubt::kNone;
  accusing_since_.reset();
}

Witnesses::Doubt Witnesses::FindDoubt() const {
  if (context_.mate.has_died() || context_.mate.since_round_trip() >= early_silence()) return Doubt::kSilence;
  return context_.mate.LogNetwork() ? Doubt::kNone : Doubt::kNoLink;
}

// Longer than the jitter of two nodes' heartbeats can make it, and short enough for a probe to leave under the lease.
Duration Witnesses::early_silence() const {
  const Duration interval = context_.config.heartbeat_interval;
  return std::clamp(context_.config.suspect_after - interval * 7 / 4, interval * 3 / 2, interval * 5 / 2);
}

void Witnesses::Call(const Testimony& testimony) {
  called_at_ = context_.watch.now();
  question_ = context_.arbiter.AskNow();
  // An answer that cannot come in time is not worth a wait, nor is a mate that holds no association.
  const Fitness& mate = context_.mate.stance().fitness;
  awaits_peers_ = mate.reach != Reach::kNobodyToAsk &&
                  testimony.peers_answer_in < kHandicapWithoutPeers * context_.config.suspect_after / 2;
  awaits_application_ = testimony.reads_applications && (testimony.applications | mate.applications) != 0;
}

Duration Witnesses::handicap() const {
  if (context_.mate.has_died()) return 0s;  // Nobody fitter is left to go first.
  const Duration unit = context_.config.suspect_after;
  const Stance& mate = context_.mate.stance();
  // With adoption a standby gives up its address when the link fails, so it may be unable to show that it is better.
  if (awaits_peers_ && !mate.lacks_peers) return kHandicapWithoutPeers * unit;
  // Pings show only that we hear an application. If the mate hears one, and not us on that network, we are mute there.
  const bool mute_on_management = context_.mate.alive() && mate.fitness.applications != 0 &&
                                  mate.hears[Index(Network::kLink)] && !mate.hears[Index(Network::kManagement)];
  return awaits_application_ || mute_on_management ? kHandicapWithoutApplication * unit : 0s;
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
  return context_.watch.now() + (early_silence() - context_.mate.since_round_trip());
}

}  // namespace hitless::pair
