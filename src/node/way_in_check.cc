#include "node/way_in_check.h"

namespace hitless::node {
namespace {

// A trial moves the address twice, and an EVPN fabric takes five moves in three minutes for a duplicate (RFC 7432).
constexpr Duration kBetweenTrials = 2min;
constexpr Duration kPassLasts = kBetweenTrials + 3s;
constexpr Duration kPauseAfterPass = 500ms;
// A trial that fails costs the peer a timeout. With RFC 9260's timers it repeats itself after 1 s and 3 s.
constexpr Duration kPauseAfterFailure = 3500ms;
constexpr Duration kFirstTrialIsOverIn = 1s;
constexpr Duration kTwoRounds = 100ms;

}  // namespace

bool WayInCheck::HasTrials() const { return context_.steering.both_adopt() && !context_.config.pair.moves_by_hook; }

void WayInCheck::Step(bool may_try, Duration round_trip) {
  const AwakeTime now = context_.watch.awake();
  if (is_proven() && context_.verdict.is_protected()) protected_at_ = now;
  const bool draws = context_.steering.loan().draws();
  const bool can_try = may_try && HasTrials() && !table_.found().awaits_mate;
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
    next_trial_at_ = now + kPauseAfterPass;  // It was broken off, and shows nothing.
  }
  const bool would_convict = has_lost_peer && table_.found().awaits_second_trial && !has_failed_ &&
                             table_.came_in_since == searched_at_ && now >= searched_at_ + 2 * kTwoRounds;
  const bool is_due =
      would_convict ||
      ((has_lost_peer || proven_at() < std::max(believed_since_, now - kBetweenTrials)) && now >= next_trial_at_);
  state_ = !is_due || !can_try ? State::kIdle : draws ? State::kOnTrial : State::kAsking;
  if (state_ == State::kOnTrial) table_.came_in_since = now;
}

void WayInCheck::EndTrial(bool has_passed) {
  state_ = State::kIdle;
  searched_at_ = table_.came_in_since;
  has_failed_ = !has_passed;
  if (has_failed_) believed_since_ = table_.came_in_since;
  next_trial_at_ = context_.watch.awake() + (has_passed ? kPauseAfterPass : kPauseAfterFailure);
}

bool WayInCheck::MateDiverts() const {
  const Instant lent_until = context_.steering.loan().lent_until();
  return table_.proven_at <= lent_until && context_.watch.now() < lent_until + context_.config.pair.address_move;
}

bool WayInCheck::is_proven() const {
  return proven_at() >= std::max(believed_since_, context_.watch.awake() - kPassLasts);
}

pair::Finding WayInCheck::finding() const {
  using enum pair::Result;
  if (proven_at() == kNeverAwake || !context_.mate.alive()) return {};
  const Duration age = context_.watch.AwakeSince(proven_at());
  if (is_proven()) return {kPassed, age, kPassLasts};
  // A new peer's way is untested until its first trial is over. That is a caveat, and no reason to doubt a sound pair.
  if (protected_at_ > believed_since_ && context_.watch.AwakeSince(protected_at_) < kFirstTrialIsOverIn)
    return {kNothingToTest, age, kPassLasts};
  return {!HasTrials() ? kNothingToTest : has_failed_ ? kFailed : kUntested, age, kPassLasts};
}

}  // namespace hitless::node
