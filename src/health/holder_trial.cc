#include "health/holder_trial.h"

#include "health/address_trials.h"
#include "sctp/multihoming/routes.h"

namespace hitless::health {
namespace {

// A way that loses a quarter of its packets passes such a run once in a thousand times.
constexpr int kProbesInRun = 32;
constexpr int kLossesBorneInRun = 1;
constexpr Duration kBetweenProbesOfRun = 4ms;
constexpr Duration kTimeoutOfRun = 50ms;  // beyond two round trips
constexpr uint32_t kLossesAfterRun = 3;
constexpr Duration kLongestWatch = 2s;
constexpr Duration kBlameIsToldFor = 200ms;
// Loss on the peers' own ways calls for a trial again and again. Each moves the address twice, and an EVPN fabric
// counts the moves of three minutes. So a run that has blamed nobody is repeated once, and then only after that long.
constexpr Duration kFirstPauseOfRuns = 500ms;
constexpr Duration kLongestPauseOfRuns = 3min;

}  // namespace

void HolderTrial::Step(const sctp::Store& store, bool may_try, Duration round_trip) {
  if (wants_loan() && !(may_try && MayBorrowAddress(context_))) return Enter(State::kIdle);
  switch (state_) {
    case State::kIdle:
      if (stay() >= kLongestPauseOfRuns) pause_ = 0s;
      if (may_try && stay() >= pause_ && IsDue()) Enter(State::kAsking);
      return;
    case State::kAsking:
      if (!IsDue()) return Enter(State::kIdle);
      if (!context_.steering.loan().draws()) return;
      pause_ = pause_ == 0s ? kFirstPauseOfRuns : kLongestPauseOfRuns;
      return Enter(State::kAwaitingAddress);
    case State::kAwaitingAddress:
    case State::kRunning:
      return StepOnLoan(store, round_trip);
    case State::kWatching:
      return Watch(round_trip);
    case State::kBlaming:
      pause_ = 0s;
      if (stay() >= kBlameIsToldFor) Enter(State::kIdle);
  }
}

// A peer that answers this machine's own address is a better test, and needs no loan.
bool HolderTrial::IsDue() const {
  const PeerTable& table = context_.peers;
  return MayBorrowAddress(context_) && table.found().is_shunned &&
         !table.found().machines[Index(Other(mate()))].is_answered && table.loss.MayLoseMuch(mate()) &&
         table.loss.of(mate()) != Loss::kHeavy;
}

void HolderTrial::StepOnLoan(const sctp::Store& store, Duration round_trip) {
  if (!context_.steering.loan().draws()) return Enter(State::kIdle);
  const bool is_running = state_ == State::kRunning;
  if (!is_running && answered_ > 0) return Enter(State::kRunning);
  if (answered_ >= kProbesInRun - kLossesBorneInRun) return Enter(State::kWatching);
  const Duration length = is_running ? kProbesInRun * kBetweenProbesOfRun : context_.config.pair.address_move;
  while (asked_ * kBetweenProbesOfRun < std::min(stay() + 1ns, length)) {
    if (!AskNextPeer(store)) return Enter(State::kIdle);
    ++asked_;
  }
  const Duration timeout = kTimeoutOfRun + 2 * round_trip + context_.mate.extra_timeout();
  if (stay() >= length + timeout) Enter(State::kIdle);
}

// The loss may have been the peers', and have ended just as the run began.
void HolderTrial::Watch(Duration round_trip) {
  const LossComparison& loss = context_.peers.loss;
  if (stay() < kTimeoutOfRun + 2 * round_trip) return void(mate_had_ = loss.counts(mate()));
  const pair::LossCounts counts = loss.counts(mate());
  const uint32_t lost = counts.scattered - mate_had_.scattered, answered = counts.answered - mate_had_.answered;
  const bool is_heavy = lost >= kLossesAfterRun && 3 * lost >= answered && counts.widespread != mate_had_.widespread;
  if (is_heavy) return Enter(State::kBlaming);
  if (stay() >= kLongestWatch) Enter(State::kIdle);
}

// Returns false if there is none to ask.
bool HolderTrial::AskNextPeer(const sctp::Store& store) {
  const auto& peers = context_.peers.peers;
  auto next = peers.upper_bound(last_asked_);
  for (size_t left = std::min(peers.size(), PeerTable::kPeersPerStep); left > 0; --left, ++next) {
    if (next == peers.end()) next = peers.begin();
    const auto& [key, peer] = *next;
    last_asked_ = key;
    const Duration silence = context_.watch.AwakeSince(peer.answered_at);
    if (!peer.Shuns(Other(mate())) || silence >= pair::kPeerIsDeadAfter * context_.peers.slowdown()) continue;
    const sctp::Tcb* const tcb = FindEstablished(store, peer.association, peer.name);
    if (tcb == nullptr) continue;
    const auto routes = sctp::RoutesToProbe(context_.config.sctp, mate(), *tcb);
    if (routes.empty()) continue;
    prober_.Ask(store, *tcb, routes[asked_ % routes.size()], context_.watch.now(), /*full_size=*/true);
    unanswered_.insert(context_.watch.now());
    return true;
  }
  return false;
}

void HolderTrial::OnDirectAnswer(const sctp::Prober::Answer& answer) {
  const auto question = unanswered_.find(answer.asked_at);
  if (!answer.from_mates_address || !answer.full_size || question == unanswered_.end()) return;
  unanswered_.erase(question);
  ++answered_;
}

void HolderTrial::Enter(State state) {
  state_ = state;
  entered_at_ = context_.watch.awake();
  unanswered_.clear();
  asked_ = answered_ = 0;
}

}  // namespace hitless::health
