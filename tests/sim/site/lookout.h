#pragma once

#include "pair/spare.h"
#include "site/spool_thread.h"
#include "world/program.h"

namespace hitless::sim {

// What runs on an idle machine: the real search for a side, and the real shelf.
class Lookout final : public Program {
 public:
  explicit Lookout(Machine& machine);

  void Kill() {
    Die();
    spool_thread_.Kill();
  }

 private:
  Instant Turn() override;

  void OfferSpools();

  Machine& machine_;
  SpoolThread spool_thread_{machine_, [](const spool::Report&) {}};
  pair::Spare spare_;
  bool may_be_awaited_ = false;
};

}  // namespace hitless::sim
