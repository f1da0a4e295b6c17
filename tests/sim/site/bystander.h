#pragma once

#include "site/endpoints.h"

namespace hitless::sim {

// A further application, which only attaches. No cut affects it, so it can hide that the real one has lost a machine.
class Bystander final : public Program, private Random {
 public:
  Bystander(const std::vector<Machine*>& machines, const std::string& name)
      : Program(machines.front()->around.run),
        endpoints_(*this, Place::kElsewhere, machines, Wire::kLoopback),
        core_({.application = name, .endpoints = {"gateway", "gateway"}, .pair = "sim"}, endpoints_, *this) {
    endpoints_.Serve(core_);
    WakeSoon();
  }

  void Leave() {
    Die();
    endpoints_.OnDeath(/*with_machine=*/false);
  }

 private:
  Instant Turn() override {
    std::vector<client::Event> events;
    core_.Receive(events, 1);
    if (!events.empty() && events.front().As<client::Resumed>() != nullptr)
      run_.Count("application: bystander attached");
    const Instant deadline = core_.Flush(run_.now());
    return core_.readable() ? run_.now() : deadline;
  }
  uint64_t Next() override { return run_.dice.Next(); }

  Endpoints endpoints_;
  client::Core core_;
};

}  // namespace hitless::sim
