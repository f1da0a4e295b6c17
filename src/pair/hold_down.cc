#include "pair/hold_down.h"

#include <utility>

#include "pair/samples.h"

namespace hitless::pair {
namespace {

// A missed peer with RFC 9260's timers repeats itself after 1 s and 3 s. If a trial took the second, it would wait 4
// more.
constexpr Duration kLeastWait = 3500ms;
constexpr int kWaitPerTrial = 5;
// A trial, from when the address has arrived, or the last of the missed peers has answered.
constexpr Duration kToReachEveryPeer = 400ms;
// So many probes lost close together in a trial show that the port is as bad as it was.
constexpr uint32_t kLossesToEndTrial = 3;
constexpr Duration kBetweenLosses = 150ms;
// A peer that has forgotten its association rejects the standby's quick probes, which fails that path at once. They
// pass for lost until the primary's next round has ended the association.
constexpr Duration kToFindForgottenAssociation = 300ms;
// A standby that has lost the whole segment is another matter, and says so within these.
constexpr Duration kCutOffFor = 300ms;
constexpr Duration kOffSegmentFor = 100ms;

}  // namespace

void HoldDown::Begin(bool mate_gave_way) {
  wait_ = kLeastWait;
  reached_at_ = on_segment_at_ = did_better_at_ = watch_.awake();
  Enter(mate_gave_way ? State::kWithheld : State::kOnTrial);
  is_mates_own_word_ = mate_gave_way;
}

void HoldDown::Step(bool is_on_segment, const PeerReach& standby, bool needs_mate, bool does_better) {
  if (is_on_segment) on_segment_at_ = watch_.awake();
  if (standby.reach != Reach::kAnswered) unanswered_at_ = watch_.awake();
  if (standby.reach != Reach::kCutOff) reached_at_ = watch_.awake();
  if (standby.missed < std::exchange(missed_, standby.missed)) progressed_at_ = watch_.awake();
  if (does_better) did_better_at_ = watch_.awake();
  const bool misses_live_peers = standby.misses_peers && watch_.AwakeSince(did_better_at_) < kPeerIsDeadAfter;
  const bool they_have_died = std::exchange(missed_live_peers_, misses_live_peers) && !misses_live_peers;
  if (watch_.AwakeSince(on_segment_at_) >= kOffSegmentFor) return Enter(State::kOnTrial);

  const uint32_t lost = standby.lost - std::exchange(lost_ever_, standby.lost);
  if (state_ != State::kOnTrial || watch_.AwakeSince(lost_at_) > kBetweenLosses) losses_ = 0;
  has_arrived_ = state_ == State::kOnTrial && (has_arrived_ || standby.reach == Reach::kAnswered);
  if (std::exchange(failed_paths_, standby.failed_paths) != standby.failed_paths && state_ == State::kOnTrial &&
      path_failed_at_ < entered_at_)
    path_failed_at_ = watch_.awake();
  if (has_arrived_ && lost > 0 && watch_.AwakeSince(path_failed_at_) >= kToFindForgottenAssociation) {
    losses_ += lost;
    lost_at_ = watch_.awake();
  }
  const bool misses_peers = misses_live_peers || standby.half_works || watch_.AwakeSince(reached_at_) >= kCutOffFor;
  const Duration stay = watch_.AwakeSince(entered_at_);
  if (state_ == State::kWithheld) {
    const bool has_no_cause = they_have_died && !standby.half_works;
    const bool is_well = standby.reach == Reach::kAnswered && !misses_peers && !is_mates_own_word_;
    if (!is_well && !has_no_cause && !needs_mate && stay < (is_asked_ ? kAddressMove : wait_)) return;
    is_asked_ = false;
    lent_at_ = watch_.awake();
    Enter(State::kOnTrial);
  } else if (standby.reach == Reach::kAnswered && !misses_peers) {
    is_asked_ = false;
    Enter(State::kLent);
  } else if (misses_peers && !needs_mate && IsTrialOver(standby)) {
    wait_ = std::max(kLeastWait, state_ == State::kOnTrial ? kWaitPerTrial * std::min(stay, config_.address_move) : 0s);
    Enter(State::kWithheld);
  }
}

// Each trial costs the missed peers a timeout, so it is long only while the address may still be on its way.
bool HoldDown::IsTrialOver(const PeerReach& standby) const {
  // A standby that has just got its address back may first be judged by what was known before.
  if (state_ == State::kLent) return watch_.AwakeSince(lent_at_) >= kToReachEveryPeer;
  // To clear a port takes longer than a peer's timeout, but to convict it again does not.
  if (standby.half_works && losses_ >= kLossesToEndTrial) return true;
  if (standby.reach != Reach::kAnswered) {
    // Peers that ignore the address lose nothing by a long trial, and may all be between associations.
    return !standby.may_be_ignored && watch_.AwakeSince(entered_at_) >= config_.address_move + kToReachEveryPeer;
  }
  return standby.misses_peers &&
         watch_.AwakeSince(std::max({entered_at_, unanswered_at_, progressed_at_})) >= kToReachEveryPeer;
}

void HoldDown::Enter(State state) {
  state_ = state;
  is_mates_own_word_ = false;
  entered_at_ = watch_.awake();
}

}  // namespace hitless::pair
