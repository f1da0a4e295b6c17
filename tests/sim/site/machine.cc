#include "site/machine.h"

#include "site/gateway.h"

namespace hitless::sim {

constexpr int64_t kMillion = 1'000'000;

Instant LocalClock::Local(Instant global) const {
  return Instant(offset + global.time_since_epoch() * parts_per_million / kMillion);
}

Instant LocalClock::Global(Instant local) const {
  const Duration elapsed = std::clamp<Duration>(local.time_since_epoch() - offset, 0s, 1h);
  return Instant(elapsed * kMillion / parts_per_million + 1ns);
}

Machine::Machine(Surroundings surroundings, node::Config config, LocalClock clock, bool fenced)
    : around(surroundings),
      config(std::move(config)),
      clock(clock),
      disk(around.run, {[this](uint64_t ticket) { gateway()->OnJournalSynced(ticket); },
                        [this](uint64_t segment) { gateway()->OnJournalFailed(segment); }}),
      fenced_(fenced) {}

Machine::~Machine() = default;

Gateway* Machine::gateway() const {
  return !processes_.empty() && processes_.back()->alive() ? processes_.back().get() : nullptr;
}

void Machine::StartGateway() {
  if (gateway() || !powered_) return;
  fence = kLongAgo;
  holds_addresses = {};
  processes_.push_back(std::make_unique<Gateway>(*this));
}

void Machine::KillGateway() {
  if (!gateway()) return;
  gateway()->Kill();
  disk.OnProcessDied();
}

void Machine::PowerOff() {
  powered_ = false;
  around.fabric.SetPower(side(), false);
  KillGateway();
  disk.OnPowerLost();
  holds_addresses = {};
}

void Machine::PowerOn() {
  powered_ = true;
  around.fabric.SetPower(side(), true);
}

}  // namespace hitless::sim
