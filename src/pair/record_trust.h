#pragma once

#include "pair/arbiter_move.h"
#include "pair/primary_rules.h"

namespace hitless::pair {

// Which record a node goes by when its mate tells of another, or when the arbiter no longer continues the one it knew.
class RecordTrust {
 public:
  // Where this node stands in the record that it knew.
  struct Standing {
    Role role = Role::kJoining;
    bool is_named_primary = false;
    bool is_displaced = false;
    const PrimaryRules* rules = nullptr;  // if it is the primary
    Duration listened_for{};              // for its mate, without a break
  };

  RecordTrust(const Context& context, const ArbiterMove& arbiter_move)
      : context_(context), arbiter_move_(arbiter_move) {}

  void LearnFromMate();
  void WeighReset(const Standing& node);
  // The node has spooled its copy of that lineage.
  void OnEnded(const Lineage& lineage) { ended_ = lineage; }

 private:
  bool NobodyCanRestore(const Standing& node) const;
  const std::optional<Record>& record() const { return context_.arbiter.record(); }
  bool mate_is_primary() const { return context_.mate.alive() && context_.mate.node_status().role == Role::kPrimary; }

  const Context context_;
  const ArbiterMove& arbiter_move_;
  std::optional<uint32_t> cluster_given_up_;  // only its own primary can bring it back
  std::optional<Lineage> ended_;              // nobody can bring it back
  bool reset_reported_ = false;
};

}  // namespace hitless::pair
