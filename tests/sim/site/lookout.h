#pragma once

#include "pair/spare.h"
#include "site/machine.h"
#include "world/program.h"

namespace hitless::sim {

// What runs on an idle machine: the real search for a side.
class Lookout final : public Program {
 public:
  explicit Lookout(Machine& machine);

  void Kill() { Die(); }

 private:
  Instant Turn() override;

  Machine& machine_;
  pair::Spare spare_;
};

}  // namespace hitless::sim
