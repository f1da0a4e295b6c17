#include "pair/hold_down.h"

#include <utility>

namespace hitless::pair {
namespace {

// A missed peer with RFC 9260's timers repeats itself after 1 s and 3 s. If a trial took the second, it would wait 4
// more.
constexpr Duration kFirstWait = 3500ms;
constexpr Duration kLongestWait = 60s;
// A trial, from when the address has arrived.
constexpr Duration kToReachEveryPeer = 400ms;
constexpr Duration kToMeasureLoss = 1500ms;
// So many probes lost in a trial show that the port is as bad as it was.
constexpr uint32_t kLossesToEndTrial = 3;
// A standby that has lost the whole segment is another matter, and says so within these.
constexpr Duration kCutOffFor = 300ms;
constexpr Duration kOffSegmentFor = 100ms;
// A missed peer that has not answered the primary either for so long has not merely lost a probe or two.
constexpr Duration kPeerIsDeadAfter = 1500ms;

}  // namespace

void HoldDown::Begin(bool mate_gave_way) {
  wait_ = kFirstWait;
  reached_at_ = on_segment_at_ = did_better_at_ = watch_.awake();
  Enter(mate_gave_way ? State::kWithheld : State::kOnTrial);
}

void HoldDown::Step(bool is_on_segment, const PeerReach& standby, bool needs_mate, bool does_better) {
  if (is_on_segment) on_segment_at_ = watch_.awake();
  if (standby.reach != Reach::kAnswered) unanswered_at_ = watch_.awake();
  if (standby.reach != Reach::kCutOff) reached_at_ = watch_.awake();
  if (does_better) did_better_at_ = watch_.awake();
  const bool misses_live_peers = standby.misses_peers && watch_.AwakeSince(did_better_at_) < kPeerIsDeadAfter;
  const bool they_have_died = std::exchange(missed_live_peers_, misses_live_peers) && !misses_live_peers;
  if (watch_.AwakeSince(on_segment_at_) >= kOffSegmentFor) {
    wait_ = kFirstWait;
    return Enter(State::kOnTrial);
  }

  if (state_ != State::kOnTrial) lost_before_trial_.reset();
  if (state_ == State::kOnTrial && !lost_before_trial_ && standby.reach == Reach::kAnswered) {
    lost_before_trial_ = standby.lost;
  }
  const bool misses_peers = misses_live_peers || standby.half_works || watch_.AwakeSince(reached_at_) >= kCutOffFor;
  if (standby.reach == Reach::kAnswered && !misses_peers) {
    is_asked_ = false;
    if (state_ != State::kLent) Enter(State::kLent);
    if (watch_.AwakeSince(entered_at_) >= kFirstWait) wait_ = kFirstWait;  // A new verdict would have come by now.
  } else if (state_ == State::kWithheld) {
    const bool has_no_cause = they_have_died && !standby.half_works;
    const bool is_due = needs_mate || watch_.AwakeSince(entered_at_) >= wait_;
    const bool is_wanted = is_asked_ && watch_.AwakeSince(entered_at_) >= kAddressMove;
    if (!is_due && !has_no_cause && !is_wanted) return;
    is_asked_ = false;
    // Peers that come and go must not lengthen the wait again and again.
    if (is_due || wait_ == kFirstWait) wait_ = std::min(2 * wait_, kLongestWait);
    Enter(State::kOnTrial);
  } else if (misses_peers && !needs_mate && (HasSettled() || IsTrialOver(standby))) {
    Enter(State::kWithheld);
  }
}

// A standby that has just got its address back may first judge by what it knew before. It gets the time to test that.
bool HoldDown::HasSettled() const {
  const bool was_withheld = wait_ > kFirstWait;
  return state_ == State::kLent && (!was_withheld || watch_.AwakeSince(entered_at_) >= kToReachEveryPeer);
}

// Each trial costs the missed peers a timeout, so it is long only while the address may still be on its way.
bool HoldDown::IsTrialOver(const PeerReach& standby) const {
  // To clear a port takes longer than a peer's timeout, but to convict it again does not.
  const uint32_t lost = lost_before_trial_ ? standby.lost - *lost_before_trial_ : 0;
  if (standby.half_works && lost >= kLossesToEndTrial) return true;
  if (standby.reach != Reach::kAnswered) {
    return watch_.AwakeSince(entered_at_) >= config_.address_move + kToReachEveryPeer;
  }
  const Duration needed = standby.half_works ? kToMeasureLoss : kToReachEveryPeer;
  return watch_.AwakeSince(std::max(entered_at_, unanswered_at_)) >= needed;
}

void HoldDown::Enter(State state) {
  state_ = state;
  entered_at_ = watch_.awake();
}

}  // namespace hitless::pair
