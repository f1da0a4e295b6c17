#pragma once

#include "pair/joining_rules.h"
#include "pair/knock.h"
#include "pair/primary_rules.h"

namespace hitless::pair {

// Which role this node has, and when that changes. tests/model holds the same rules for SPIN.
//
//              +------------- resumes its journal, or founds a lineage ------------+
//              |                                                                   v
//   start -> joining --> catching up <-> standby <---- switchover, takeover ---> primary
//              ^              |             |                                      |
//              +--------------+-- dismissed +-------- deposed, or its lineage ends +
//
// A joining node whose lineage has ended gives up its copies to the spool, and joins again with nothing.
// Every way back to joining takes a new incarnation, so a record can never name state that is gone.
// A standby that its primary drops is only demoted: it keeps its incarnation, its state and its place in the log.
class Membership {
 public:
  // The lineage of the node's copies has ended, or has left this machine for another.
  struct End {
    bool exact = false;  // the latest of them is that lineage's last whole state
    bool lineage_lives = false;
  };

  explicit Membership(const Context& context);

  // Before the first step, if there was a journal.
  void Inherit(const Remains& remains);
  // Changes the role at most once, so that the node can keep up. Returns whether it did.
  bool Step(const Progress& progress);
  // After a step that has returned true.
  std::optional<End> PollEnd() { return std::exchange(end_, std::nullopt); }

  // The former primary has sent its last fact and fallen silent.
  void OnHandedOver(const Reading& reading);
  // The primary will not feed us, or has fed us something that does not fit.
  void OnDismissed() { dismissed_ = true; }
  void OnStateCorrupt() { corrupt_ = true; }

  Role role() const { return role_; }
  Member self() const { return {context_.config.side, incarnation_}; }
  // The record under which the role began.
  const Record& term() const { return term_; }
  // It holds a copy of the state that no record names, and that no whole, later copy has replaced.
  bool has_remains() const { return remains_.has_value(); }
  std::optional<Lineage> lineage_held() const;  // of any copy that it has
  PrimaryRules* primary() { return primary_ ? &*primary_ : nullptr; }
  const PrimaryRules* primary() const { return primary_ ? &*primary_ : nullptr; }

  // Another machine is running as this node.
  bool side_is_taken() const { return role_ == Role::kJoining && knock_.found_side_taken(); }
  const Witnesses& witnesses() const { return witnesses_; }
  bool has_promised() const { return record() && promise_ == record()->edition(); }

  // Until when this node may speak on the peers' network.
  Instant fence() const;
  // Until when it may use its side's link and management addresses, where there are spares.
  Instant tenure() const;
  // Another machine holds the side, and this node has nothing left to do.
  bool may_leave() const;
  // When the latest round trip began that found this node still primary.
  Instant confirmed_at() const;
  // The part of the stance that is about roles.
  Stance stance() const;
  // For a role that begins when a lease runs out.
  Instant deadline() const;

 private:
  void LearnFromMate();
  void WeighStrayArbiter();
  bool NobodyCanRestore() const;
  void ConsiderPromise();
  void StepJoining();
  void StepDisplaced();
  void EndLineage(Reason reason);
  void StepCatchingUp(const Progress& progress);
  void StepStandby(const Progress& progress);
  void StepPrimary(const Progress& progress);

  void Become(Role role);
  void Rejoin();
  void StepAside();
  void GiveUpRemains();
  Record Successor(Reason reason);
  void RelievePrimary();
  Holders FirstHolders() const;
  bool SuspectsPrimary() const;
  bool PrimaryGivesWay() const;
  bool GrantsLease() const;

  const std::optional<Record>& record() const { return context_.arbiter.record(); }
  bool is_displaced() const { return record() && record()->holders.of(self().side) != context_.config.machine; }
  bool is_named_primary() const { return record() && record()->primary == self() && !is_displaced(); }
  bool is_named_standby() const { return record() && record()->standby == self() && !is_displaced(); }
  bool term_lasts() const {
    if (is_displaced()) return false;
    return record() && record()->primary == term_.primary && record()->epoch == term_.epoch;
  }
  bool record_is_confirmed() const {
    return !context_.arbiter.lost() && !context_.arbiter.hearsay() && context_.arbiter.confirmed_at() >= joined_at_;
  }
  bool is_following() const { return role_ == Role::kCatchingUp || role_ == Role::kStandby; }
  bool mate_is_primary() const { return context_.mate.alive() && context_.mate.stance().role == Role::kPrimary; }
  Duration in_role_for() const { return context_.watch.AwakeSince(role_began_at_); }

  const Context context_;

  Role role_ = Role::kJoining;
  Incarnation incarnation_;
  Record term_;
  // Whose log our state is a prefix of. After a switchover, our last facts may never have reached the new primary.
  Epoch state_epoch_;
  Instant role_began_at_;
  Instant joined_at_;  // on the real clock
  Witnesses witnesses_{context_};
  Knock knock_{context_};
  std::optional<PrimaryRules> primary_;
  std::optional<Remains> remains_;
  std::optional<End> end_;

  uint64_t promise_ = 0;                    // the edition of the record on which we will never promote
  std::optional<uint32_t> realm_given_up_;  // only its own primary can bring it back
  std::optional<Lineage> ended_;            // nobody can bring it back
  Instant quiet_until_ = kLongAgo;          // of a former primary
  bool handed_over_ = false;
  bool dismissed_ = false;
  bool corrupt_ = false;
  bool stray_reported_ = false;
};

}  // namespace hitless::pair
