#pragma once

#include "pair/hold_down.h"
#include "pair/loan.h"
#include "pair/mate.h"

namespace hitless::pair {

// Which service addresses this machine holds.
//
//   plain:      its own.
//   adoption:   the primary also holds the mate's, except while it lends that to a follower that can relay.
//   shadowing:  both hold both.
//
// While the files differ, shadowing counts as adoption, and a plain follower borrows its address like any other.
//
// An address is given back make-before-break: the follower claims it, and only then does the primary let go.
class Steering {
 public:
  Steering(const Config& config, const Watch& watch, const Mate& mate) : config_(config), watch_(watch), mate_(mate) {}

  // `standby_reaches_peers`: the machine that is not the primary now, by its latest self-test.
  void OnRoleChanged(Role role, Reason reason, bool standby_reaches_peers);
  // What a primary's probes show.
  struct Probed {
    bool hears_peers = true;              // Some have just answered this machine.
    Duration unanswered{};                // for how long it has been probing them in vain
    bool has_flaw = false;                // It misses some of them, or an application.
    bool does_better = false;             // It reaches a peer that the mate misses.
    bool borrows = false;                 // It needs the mate's address for a moment, to probe from that.
    bool mate_listens_elsewhere = false;  // It lacks the port, or an address, that the peers send to.
    bool mate_lacks_state = false;        // It would take the peers' packets for strangers', or have no time for them.
    PeerReach mate;
    // These hold for a standby too.
    bool wants_loan = false;
    bool host_is_late = false;  // No probe of the segment is leaving.
    bool awaits_hook = false;   // The packets for its own address may still be going to the mate.
  };
  // `linked`: relayed packets would reach the primary.
  void Step(bool linked, const Probed& probed);
  void TryStandby() { hold_down_.TryNow(); }
  void OnSegmentAnswered() {
    segment_heard_at_ = watch_.awake();
    segment_unasked_for_ = 0s;
  }

  bool shadows() const { return mate_.shared().steering == SteeringMethod::kShadowing; }
  bool is_plain() const { return mate_.shared().steering == SteeringMethod::kPlain; }
  bool both_adopt() const { return mate_.shared().steering == SteeringMethod::kAdoption; }
  // Whether the primary decides who has the follower's address.
  bool adopting() const;

  const Loan& loan() const { return loan_; }
  bool Holds(Side side) const { return holds_[Index(side)]; }
  // Whether the host must be told Holds(side), because it has changed or is worth announcing again.
  bool PollChanged(Side side) { return std::exchange(changed_[Index(side)], false); }
  bool PollSegmentProbe();
  void FillIn(NodeStatus& node_status) const;

 private:
  void StepPrimary(bool linked, const Probed& probed);
  void StepFollower();
  void StepLoan(bool linked, bool is_wanted);
  void AnnounceOnceMateLetsGo();
  void Hold(Side side, bool hold);
  bool following() const { return role_ == Role::kCatchingUp || role_ == Role::kStandby; }

  const Config& config_;
  const Watch& watch_;
  const Mate& mate_;

  Role role_ = Role::kJoining;
  std::array<bool, 2> holds_{};
  std::array<bool, 2> changed_{};
  bool lends_ = false;
  HoldDown hold_down_{config_, watch_};
  Loan loan_{watch_, mate_};
  bool mate_held_ours_ = false;
  bool mate_held_its_own_ = false;
  bool was_linked_ = false;
  AwakeTime linked_at_ = kLongAgoAwake;
  AwakeTime needed_mate_address_at_ = kLongAgoAwake;
  bool awaits_hook_ = false;
  bool on_trial_ = false;  // the address is lent only to find out who has lost the segment
  AwakeTime segment_heard_at_ = kLongAgoAwake;
  Duration segment_unasked_for_{};  // since then, while the host was late
  AwakeTime segment_probed_at_ = kLongAgoAwake;
  AwakeTime stepped_at_ = kLongAgoAwake;
};

}  // namespace hitless::pair
