#include "health/address_trials.h"

#include "base/promise.h"
#include "sctp/multihoming/routes.h"

namespace hitless::health {
namespace {

// A trial moves the address twice, and an EVPN fabric takes five moves in three minutes for a duplicate (RFC 7432).
constexpr Duration kBetweenAdoptionTrials = 10min;
constexpr Duration kFabricCountsMovesFor = 3min;
constexpr Duration kAdoptionProofLasts = kBetweenAdoptionTrials + 30s;
constexpr Duration kBetweenWayInTrials = 2min;
constexpr Duration kWayInProofLasts = kBetweenWayInTrials + 3s;
constexpr Duration kShortPauseOfTrials = 500ms;
constexpr Duration kFirstTrialIsOverIn = 1s;
constexpr Duration kTwoRounds = 100ms;
// A trial that fails costs the peers a timeout. With RFC 9260's timers they repeat themselves after 1 s and 3 s.
constexpr Duration kLeastPauseOfTrials = 3500ms;
constexpr Duration kBetweenLooksAtWays = 100ms;
// Peers come in crowds, and one trial is to cover a whole crowd.
constexpr Duration kCrowdEndsAfter = 200ms;
constexpr Duration kLongestCrowd = 3s;
constexpr Duration kBetweenQuestions = 4ms;
constexpr Duration kAskAgainAfter = 8ms;
constexpr Duration kPatienceAfterMove = 100ms;
constexpr size_t kQuestionsPerStep = 64;
constexpr size_t kMostOpenQuestions = 256;
// If both addresses lose alike, however much, one gets so many answers before the other has any once in a million
// times.
constexpr int kAnswersToConvict = 20;
constexpr Duration kTimeToGatherAnswers = 600ms;  // beyond the patience

PeerTable::Way* WayOf(PeerTable& table, const std::pair<uint32_t, IpAddress>& key) {
  const auto peer = table.peers.find(key.first);
  return peer != table.peers.end() ? peer->second.WayTo(key.second) : nullptr;
}

bool TakesBothAddresses(const PeerTable::Peer& peer) { return peer.is_required && !peer.unheard; }

bool AnswersBothMachines(const PeerTable::Peer& peer, const PeerTable::Way& way) {
  return TakesBothAddresses(peer) && !peer.may_hold_answers && std::ranges::all_of(kSides, [&](Side side) {
           return way.rows[0].latest(side).value_or(pair::Outcome::kSilent) != pair::Outcome::kSilent;
         });
}

}  // namespace

bool AdoptionCheck::HasTrials() const {
  if (context_.mate.format() < kOldestFormat) return false;
  return context_.steering.shadows() || MayBorrowAddress(context_);
}

bool AdoptionCheck::IsProven() const {
  return evidence_ == Evidence::kSound && proven_at_ >= requested_at_ &&
         context_.watch.AwakeSince(proven_at_) <= kAdoptionProofLasts;
}

void AdoptionCheck::AskForTrial() {
  requested_at_ = context_.watch.awake();
  owes_trial_ = true;
  next_trial_at_ = looked_at_ = kLongAgoAwake;
  if (state_ == State::kOnTrial) Begin(State::kOnTrial);  // What it has found so far is older than the request.
}

void AdoptionCheck::Step(const sctp::Store& store, bool may_try, Duration round_trip) {
  may_try = may_try && HasTrials();
  const bool has_address = context_.steering.shadows() || context_.steering.loan().draws();
  if (!may_try || (state_ == State::kOnTrial && !has_address)) Abandon();
  if (state_ == State::kIdle || state_ == State::kAsking) Look(may_try);
  if (state_ == State::kAsking && has_address) Begin(State::kOnTrial);
  if (state_ == State::kOnTrial || state_ == State::kDryRun) Continue(store, round_trip);
}

void AdoptionCheck::Look(bool may_try) {
  const AwakeTime now = context_.watch.awake();
  if (now < looked_at_ + kBetweenLooksAtWays * table_.slowdown()) return;
  looked_at_ = now;
  bool has_new_way = false;
  bool can_try = false;
  size_t untried_ways = 0;
  is_needed_ = lacks_trial_ = false;
  if (context_.steering.is_plain()) return;
  for (const auto& [key, peer] : table_.peers) {
    is_needed_ |= TakesBothAddresses(peer);
    lacks_trial_ |= TakesBothAddresses(peer) && !tried_services_.contains(peer.service);
    for (const PeerTable::Way& way : peer.ways) {
      if (!AnswersBothMachines(peer, way)) continue;
      untried_ways += peer.relies_on_adoption && !way.has_passed_trial ? 1 : 0;
      can_try = may_try;
      has_new_way |= may_try && !way.is_tried_from_mates_address;
    }
  }
  lacks_trial_ |= untried_ways > 0;
  if (untried_ways_ == 0) crowd_began_at_ = now;
  if (untried_ways > std::exchange(untried_ways_, untried_ways) && !owes_trial_)
    next_trial_at_ = std::max(next_trial_at_, std::min(now + kCrowdEndsAfter, crowd_began_at_ + kLongestCrowd));
  const bool may_move_again = context_.steering.shadows() || now >= ended_at_.front() + kFabricCountsMovesFor;
  const bool is_due = !IsProven() || (lacks_trial_ && may_move_again) || now >= proven_at_ + kBetweenAdoptionTrials;
  state_ = is_due && can_try && now >= next_trial_at_ ? State::kAsking : State::kIdle;
  if (state_ == State::kIdle && has_new_way && evidence_ == Evidence::kSound) Begin(State::kDryRun);
}

void AdoptionCheck::Begin(State state) {
  state_ = state;
  began_at_ = context_.watch.now();
  was_answered_ = false;
  unasked_.clear();
  questions_.clear();
  for (auto& [key, peer] : table_.peers) {
    for (PeerTable::Way& way : peer.ways) {
      if (state == State::kOnTrial) way.is_tried_from_mates_address = false;
      if (AnswersBothMachines(peer, way) && !way.is_tried_from_mates_address) unasked_.emplace_back(key, way.remote);
    }
  }
}

void AdoptionCheck::Continue(const sctp::Store& store, Duration round_trip) {
  const AwakeTime now = context_.watch.awake();
  if (questions_.empty() && unasked_.empty()) return End(Evidence::kSound);
  if (now < stepped_at_ + kBetweenQuestions) return;
  stepped_at_ = now;
  for (size_t left = kQuestionsPerStep; left > 0 && !unasked_.empty() && questions_.size() < kMostOpenQuestions;
       --left) {
    questions_.try_emplace(unasked_.back(), Question{.first_asked_at = now});
    unasked_.pop_back();
  }
  const Duration patience = context_.config.pair.address_move + kPatienceAfterMove + 2 * round_trip;
  size_t left = kQuestionsPerStep;
  for (auto next = questions_.begin(); next != questions_.end();) {
    auto& [key, question] = *next;
    const Duration overdue = now - (question.first_asked_at + patience);
    if (overdue >= 0s && question.answers_to_own_address >= kAnswersToConvict) return End(Evidence::kFailed);
    bool is_open = overdue < 0s || question.answers_to_own_address > 0;
    if (is_open && overdue >= kTimeToGatherAnswers) return End(Evidence::kDoubted);
    if (is_open && left > 0 && now >= question.asked_at + kAskAgainAfter) {
      --left;
      is_open = Ask(store, key, /*from_both=*/std::exchange(question.asked_at, now) != kLongAgoAwake);
    }
    next = is_open ? std::next(next) : questions_.erase(next);
  }
}

// Returns false if there is nothing to ask any more.
bool AdoptionCheck::Ask(const sctp::Store& store, const WayKey& key, bool from_both) {
  const auto peer = table_.peers.find(key.first);
  if (peer == table_.peers.end()) return false;
  // Behind a NAT, each of a peer's associations may take another of our addresses.
  const auto ask_as = [&](Side side) {
    const sctp::Tcb* tcb = FindEstablished(store, peer->second.heard_on[Index(side)], peer->second.name);
    if (tcb == nullptr) tcb = FindEstablished(store, peer->second.association, peer->second.name);
    if (tcb == nullptr) return false;
    bool has_asked = false;
    for (const sctp::Route& route : sctp::RoutesToProbe(context_.config.sctp, side, *tcb)) {
      if (route.remote != key.second) continue;
      has_asked = true;
      prober_.Ask(store, *tcb, route, context_.watch.now(), /*full_size=*/false);
    }
    return has_asked;
  };
  // A full queue on the way drops the second of the two, and that must not count against the mate's address.
  const bool has_route = ask_as(Other(context_.config.pair.side));
  if (has_route && from_both) ask_as(context_.config.pair.side);
  return has_route;
}

void AdoptionCheck::OnAnswer(const sctp::Prober::Answer& answer, bool is_direct) {
  const auto found = questions_.find({context_.KeyOf(answer), answer.remote});
  if (found == questions_.end() || answer.stateless || answer.asked_at < began_at_) return;
  if (!answer.from_mates_address) return void(++found->second.answers_to_own_address);
  if (state_ == State::kOnTrial && !is_direct) return;
  PeerTable::Way* const way = WayOf(table_, found->first);
  if (way != nullptr) way->is_tried_from_mates_address = true;
  if (way != nullptr && state_ == State::kOnTrial) {
    way->has_passed_trial = true;
    tried_services_.insert(table_.Find(found->first.first).service);
  }
  was_answered_ = true;
  questions_.erase(found);
}

// Trials that no operator has asked for grow rarer while they keep being needed.
void AdoptionCheck::End(Evidence found) {
  const AwakeTime now = context_.watch.awake();
  if (state_ == State::kDryRun) {
    if (found == Evidence::kFailed) evidence_ = Evidence::kDoubted;
    return Abandon();
  }
  // Whoever has not answered needs another trial, even if it is away for the next.
  for (const auto& [key, question] : questions_) {
    if (PeerTable::Way* const way = WayOf(table_, key)) way->has_passed_trial = false;
  }
  const bool has_passed = found == Evidence::kSound && was_answered_;
  const bool was_routine = has_passed && evidence_ == Evidence::kSound;
  pause_ = was_routine ? kLeastPauseOfTrials : std::clamp(2 * pause_, kLeastPauseOfTrials, kBetweenAdoptionTrials);
  next_trial_at_ = now + pause_;
  evidence_ = has_passed ? Evidence::kSound : std::max(evidence_, found);
  if (has_passed) proven_at_ = now;
  std::shift_left(ended_at_.begin(), ended_at_.end(), 1);
  ended_at_.back() = now;
  looked_at_ = kLongAgoAwake;
  owes_trial_ = false;
  state_ = State::kIdle;
  Abandon();
}

// A trial that is broken off shows nothing.
void AdoptionCheck::Abandon() {
  if (std::exchange(state_, State::kIdle) == State::kOnTrial)
    next_trial_at_ = context_.watch.awake() + kShortPauseOfTrials;
  unasked_.clear();
  questions_.clear();
}

pair::Finding AdoptionCheck::finding() const {
  using enum pair::Result;
  if (!is_needed_ || !context_.mate.alive()) return {};
  const Duration age = context_.watch.AwakeSince(proven_at_);
  // A command that has asked for a trial waits while this is a flaw. Otherwise it must not bar planned work.
  const bool is_awaited = HasTrials() && owes_trial_ && context_.watch.AwakeSince(requested_at_) < kPromisedStall;
  if (evidence_ == Evidence::kFailed) return {kFailed, age, kAdoptionProofLasts};
  return {IsProven() && !lacks_trial_ ? kPassed : is_awaited ? kUntested : kNothingToTest, age, kAdoptionProofLasts};
}

void WayInCheck::Step(bool may_try, Duration round_trip) {
  const AwakeTime now = context_.watch.awake();
  if (is_proven() && context_.verdict.is_redundant()) protected_at_ = now;
  const bool draws = context_.steering.loan().draws();
  const bool can_try = may_try && MayBorrowAddress(context_) && !table_.found().awaits_mate;
  const AwakeTime lost_at = table_.found().lost_peer_answered_at;
  const bool has_lost_peer =
      lost_at > searched_at_ && context_.verdict.ReachesAllPeers(Other(context_.config.pair.side));
  if (state_ == State::kOnTrial) {
    // Many peers take longer than the address does.
    const AwakeTime hopeful_at = std::max(table_.came_in_since + context_.config.pair.address_move, table_.came_in_at);
    const bool has_passed = proven_at() >= table_.came_in_since;
    const bool is_searching = has_lost_peer && lost_at < table_.came_in_since;
    if ((has_passed && !is_searching) || now > hopeful_at + kTwoRounds * table_.slowdown() + 2 * round_trip)
      return EndTrial(has_passed);
    if (draws && can_try) return;
    next_trial_at_ = now + kShortPauseOfTrials;  // It was broken off, and shows nothing.
  }
  const bool would_convict = has_lost_peer && table_.found().awaits_second_trial && !has_failed_ &&
                             table_.came_in_since == searched_at_ && now >= searched_at_ + 2 * kTwoRounds;
  const bool is_due =
      would_convict ||
      ((has_lost_peer || proven_at() < std::max(believed_since_, now - kBetweenWayInTrials)) && now >= next_trial_at_);
  state_ = !is_due || !can_try ? State::kIdle : draws ? State::kOnTrial : State::kAsking;
  if (state_ == State::kOnTrial) table_.came_in_since = now;
}

void WayInCheck::EndTrial(bool has_passed) {
  state_ = State::kIdle;
  searched_at_ = table_.came_in_since;
  has_failed_ = !has_passed;
  if (has_failed_) believed_since_ = table_.came_in_since;
  if (has_failed_) table_.OnWayInFailed();
  next_trial_at_ = context_.watch.awake() + (has_passed ? kShortPauseOfTrials : kLeastPauseOfTrials);
}

bool WayInCheck::MateDiverts() const {
  const Instant lent_until = context_.steering.loan().lent_until();
  return table_.proven_at <= lent_until && context_.watch.now() < lent_until + context_.config.pair.address_move;
}

bool WayInCheck::is_proven() const {
  return proven_at() >= std::max(believed_since_, context_.watch.awake() - kWayInProofLasts);
}

pair::Finding WayInCheck::finding() const {
  using enum pair::Result;
  if (!context_.mate.alive()) return {};
  const Duration age = context_.watch.AwakeSince(std::min(proven_at(), context_.watch.awake()));
  if (table_.found().has_failed_way_in && MayBorrowAddress(context_)) return {kFailed, age, kWayInProofLasts};
  if (proven_at() == kNeverAwake) return {};
  if (is_proven()) return {kPassed, age, kWayInProofLasts};
  // A new peer's way is untested until its first trial is over. That is a caveat, and no reason to doubt a sound pair.
  if (protected_at_ > believed_since_ && context_.watch.AwakeSince(protected_at_) < kFirstTrialIsOverIn)
    return {kNothingToTest, age, kWayInProofLasts};
  return {MayBorrowAddress(context_) ? kUntested : kNothingToTest, age, kWayInProofLasts};
}

}  // namespace hitless::health
