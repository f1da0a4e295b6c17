#include "pair/steering.h"

namespace hitless::pair {
namespace {

constexpr Duration kSegmentProbeInterval = 25ms;
constexpr Duration kSegmentTimeout = 200ms;
// A host that is later than this could not adopt an address in time either.
constexpr Duration kLongestExcuse = 1500ms;
constexpr Duration kPeersTimeout = 200ms;
constexpr Duration kTrial = 2s;

bool NeedsMate(const Steering::Probed& probed) { return probed.unanswered >= kPeersTimeout || probed.has_flaw; }

}  // namespace

bool Steering::adopting() const {
  const bool borrows = following() && mate_.node_status().settings.steering != SteeringMethod::kPlain;
  return (config_.adoption || borrows) && !shadows();
}

void Steering::OnRoleChanged(Role role, Reason reason, bool standby_reaches_peers) {
  const bool was_following = following();
  // After a planned switchover no address need move, nor after one for an application's sake.
  const bool is_well = reason == Reason::kSwitchover || (reason == Reason::kGaveWay && standby_reaches_peers);
  const bool swapped_roles = (role_ == Role::kPrimary || role == Role::kPrimary) && is_well;
  role_ = role;
  if (was_following && following()) return;
  lends_ = swapped_roles;
  segment_heard_at_ = swapped_roles ? watch_.awake() : kLongAgoAwake;
  segment_unasked_for_ = 0s;
  changed_ = holds_;
  if (role == Role::kPrimary) hold_down_.Begin(reason == Reason::kGaveWay && !is_well);
}

void Steering::Step(bool linked, const Probed& probed) {
  const bool serving = role_ == Role::kPrimary || following();
  if (probed.host_is_late)
    segment_unasked_for_ = std::min(segment_unasked_for_ + watch_.AwakeSince(stepped_at_), kLongestExcuse);
  stepped_at_ = watch_.awake();
  awaits_hook_ = probed.awaits_hook;
  StepLoan(linked, probed.wants_loan);
  if (!serving) {
    Hold(config_.side, false);
    Hold(Other(config_.side), false);
  } else if (!adopting()) {
    Hold(config_.side, true);
    Hold(Other(config_.side), shadows());
  } else if (role_ == Role::kPrimary) {
    const NodeStatus& mate = mate_.node_status();
    const bool may_be_tried = mate.hears_segment && mate.role == Role::kStandby && (lends_ || !probed.mate_lacks_state);
    hold_down_.Step(may_be_tried, probed.mate, NeedsMate(probed), probed.does_better);
    StepPrimary(linked, probed);
  } else {
    StepFollower();
  }
}

void Steering::StepLoan(bool linked, bool is_wanted) {
  const NodeStatus& mate = mate_.node_status();
  const bool is_settled = role_ == Role::kPrimary
                              ? mate.role == Role::kStandby && lends_ && mate.hears_segment
                              : role_ == Role::kStandby && mate.role == Role::kPrimary && mate.lends_address;
  const bool is_possible = is_settled && both_adopt() && linked && mate_.alive() && mate.holds_own_address;
  const bool drew = loan_.draws(), lent = loan_.lends();
  loan_.Step(role_, is_possible, is_wanted);
  if (loan_.draws() && !drew) changed_[Index(Other(config_.side))] = true;  // We may not yet have let go of it.
  if (lent && !loan_.lends() && Holds(config_.side)) changed_[Index(config_.side)] = true;
}

void Steering::StepPrimary(bool linked, const Probed& probed) {
  const NodeStatus& mate = mate_.node_status();
  const bool settling = mate.role == Role::kPrimary && mate_.alive();  // Its word is from before the switchover.
  // With no answers either, it may be we who have lost the segment. Only from its own address can the mate show that.
  const bool in_doubt = probed.unanswered >= kPeersTimeout && probed.unanswered < kPeersTimeout + kTrial;
  const bool was_on_trial = std::exchange(on_trial_, in_doubt && !mate.hears_segment && (on_trial_ || !lends_));
  const bool lent = lends_;
  if (linked && mate_.LogNetwork()) linked_at_ = watch_.awake();
  if (!linked || !mate_.LogNetwork()) {
    // A mate that lives needs its address for a moment more, to find out whether the peers answer it: see Witnesses.
    if (!mate_.alive() || watch_.AwakeSince(linked_at_) >= config_.suspect_after) lends_ = false;
  } else if (hold_down_.withholds() || probed.borrows || (probed.mate_listens_elsewhere && !NeedsMate(probed))) {
    lends_ = false;
  } else if (mate.hears_segment || in_doubt) {
    lends_ = lends_ || !probed.mate_lacks_state || NeedsMate(probed);
  } else if ((probed.hears_peers && !settling) || was_on_trial) {
    lends_ = false;  // The segment is there, so it is the mate that has lost it.
  }
  if (!lends_) needed_mate_address_at_ = watch_.awake();
  const Side other = Other(config_.side);
  // We may never have let go of it, but the peers have heard the mate's claim.
  // It may also have made one since, before it heard that we had taken the address back.
  const bool mate_has_let_go = std::exchange(mate_held_its_own_, mate.holds_own_address) && !mate.holds_own_address;
  if (!lends_ && (lent || mate_has_let_go)) changed_[Index(other)] = true;
  // A mate that returns may have woken as the lone primary that it once was, and claimed our address for a moment.
  if (!std::exchange(was_linked_, linked) && linked) changed_[Index(config_.side)] = true;
  if (Holds(other) && !mate.holds_own_address) needed_mate_address_at_ = watch_.awake();
  Hold(config_.side, true);
  Hold(other, !lends_ || loan_.draws() || (Holds(other) && watch_.AwakeSince(needed_mate_address_at_) < kAddressMove));
  AnnounceOnceMateLetsGo();
}

void Steering::StepFollower() {
  const NodeStatus& mate = mate_.node_status();
  if (mate.role != Role::kPrimary) return;
  Hold(config_.side, mate.lends_address);
  Hold(Other(config_.side), loan_.draws());
  AnnounceOnceMateLetsGo();
}

// While both held our address, a peer that asked may have believed the mate.
void Steering::AnnounceOnceMateLetsGo() {
  const NodeStatus& mate = mate_.node_status();
  if (std::exchange(mate_held_ours_, mate.holds_mate_address) && !mate.holds_mate_address && Holds(config_.side)) {
    changed_[Index(config_.side)] = true;
  }
}

void Steering::Hold(Side side, bool hold) {
  if (std::exchange(holds_[Index(side)], hold) != hold) changed_[Index(side)] = true;
}

bool Steering::PollSegmentProbe() {
  if (!adopting() || !following() || watch_.AwakeSince(segment_probed_at_) < kSegmentProbeInterval) return false;
  segment_probed_at_ = watch_.awake();
  return true;
}

void Steering::FillIn(NodeStatus& node_status) const {
  loan_.FillIn(node_status);
  node_status.lends_address = lends_ || !adopting();
  node_status.holds_own_address = Holds(config_.side) && !awaits_hook_;
  node_status.holds_mate_address = Holds(Other(config_.side));
  node_status.hears_segment =
      following() && watch_.AwakeSince(segment_heard_at_) < kSegmentTimeout + segment_unasked_for_;
}

}  // namespace hitless::pair
