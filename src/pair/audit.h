#pragma once

#include "pair/roles.h"

namespace hitless::pair {

class Membership;

// Asserts the rules of the models in tests/model after every step of Membership. It decides nothing: it compares the
// node with what the node was before the step, and looks at any swap that the step has asked for.
class Audit {
 public:
  Audit(const Context& context, const Membership& node) : context_(context), node_(node) {}

  void BeforeStep();
  void AfterStep();

 private:
  struct Before {
    Role role = Role::kJoining;
    Incarnation incarnation;
    uint64_t failsafe_on = 0;
    std::optional<Remains> remains;
  };

  void CheckKnowledge();
  void CheckRole() const;
  void CheckGating(const PrimaryRules& primary) const;
  void CheckPromise() const;
  void CheckSpool(const LineageEnd& end) const;
  void CheckNewSwap();
  void CheckSwap(const Record& next) const;
  void CheckResumption() const;
  void CheckSwapOfPrimary(const PrimaryRules& primary, const Record& next) const;

  const Record& record() const { return *context_.arbiter.record(); }

  const Context context_;
  const Membership& node_;
  Before before_;
  std::optional<uint64_t> wal_;  // that the last step wanted written
  uint64_t last_swap_ = 0;
  std::optional<Reading> swapped_on_;  // while that is still the latest
};

}  // namespace hitless::pair
