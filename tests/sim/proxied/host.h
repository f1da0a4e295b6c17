#pragma once

#include "proxy/instance.h"
#include "site/endpoints.h"
#include "site/gateway.h"

namespace hitless::sim {

// The proxy's thread in one gateway's process. It is paused with that process, and dies with it.
class ProxyHost final : public Program, private Random, private EventLog {
 public:
  ProxyHost(const std::vector<Machine*>& machines, Machine& machine, const proxy::PoolSettings& settings)
      : Program(machine.around.run),
        machine_(machine),
        gateway_(machine.gateway()),
        endpoints_(*this, machine.place, machines),
        instance_(settings, {.endpoints = std::vector<std::string>(machines.size(), "gateway"), .pair = "sim"},
                  endpoints_, *this, *this) {
    endpoints_.PutFirst(machine.side());
    endpoints_.Serve(instance_.core());
    WakeSoon();
  }

  void FollowProcess() {
    if (!alive()) return;
    if (machine_.gateway() != gateway_) {
      Die();
      return endpoints_.OnDeath(/*with_machine=*/!machine_.powered());
    }
    if (gateway_->pauses() > pauses()) Pause();
    if (gateway_->pauses() < pauses()) Resume();
  }
  proxy::Instance& instance() { return instance_; }

 private:
  Instant Turn() override {
    if (machine_.gateway() != gateway_) return kNever;
    return instance_.Turn(run_.now(), /*time=*/1, gateway_->role() == node::Role::kPrimary,
                          gateway_->copies().front()->format);
  }
  uint64_t Next() override { return run_.dice.Next(); }
  void Write(Severity, std::string_view event, std::string_view message) override {
    run_.Trace("proxy", "{}: {}", Name(machine_.place), message);
    run_.Count(fmt::format("event: {}", event));
    run_.Require(event != "pool_commit_refused", "{}", message);
  }

  Machine& machine_;
  Gateway* gateway_;
  Endpoints endpoints_;
  proxy::Instance instance_;
};

}  // namespace hitless::sim
