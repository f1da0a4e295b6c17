#include "site/machine.h"

#include "site/gateway.h"
#include "site/lookout.h"

namespace hitless::sim {

constexpr int64_t kMillion = 1'000'000;

Instant LocalClock::Local(Instant global) const {
  return Instant(offset + global.time_since_epoch() * parts_per_million / kMillion);
}

Instant LocalClock::Global(Instant local) const {
  const Duration elapsed = std::clamp<Duration>(local.time_since_epoch() - offset, 0s, 1h);
  return Instant(elapsed * kMillion / parts_per_million + 1ns);
}

Machine::Machine(Surroundings surroundings, Place place, node::Config config, LocalClock clock, bool fenced)
    : around(surroundings),
      place(place),
      config(std::move(config)),
      clock(clock),
      disk(around.run, {[this](uint64_t ticket) { gateway()->OnWalSynced(ticket); },
                        [this](uint64_t segment) { gateway()->OnWalFailed(segment); }}),
      fenced_(fenced),
      has_side_(place != Place::kMachineC) {
  for (const Side side : kSides) {
    if (this->config.pair.has_spares()) this->config.other_names.push_back(MachineId::Of(side, NameAs(side)));
  }
}

Machine::~Machine() = default;

Gateway* Machine::gateway() const {
  return !processes_.empty() && processes_.back()->alive() ? processes_.back().get() : nullptr;
}

void Machine::StartGateway() {
  if (gateway() || idle() || !powered_) return;
  fence = tenure = kLongAgo;
  holds_addresses = {};
  if (!has_side_) return lookouts_.push_back(std::make_unique<Lookout>(*this));
  has_unread_wal = false;
  processes_.push_back(std::make_unique<Gateway>(*this));
}

bool Machine::idle() const { return !lookouts_.empty() && lookouts_.back()->alive(); }

void Machine::TakeSide(Side side) {
  around.run.Count(NameAs(side).empty() ? "spare: took its own side" : "spare: took another's side");
  KillGateway();
  config.pair.side = config.sctp.side = side;
  config.pair.machine = NameAs(side);
  has_side_ = true;
  StartGateway();
}

// It is no fault, so whatever the gateway has not spooled is given up.
void Machine::LeaveSide() {
  KillGateway();
  has_side_ = false;
  StartGateway();
}

void Machine::KillGateway() {
  if (idle()) lookouts_.back()->Kill();
  if (!gateway()) return;
  gateway()->Kill();
  disk.OnProcessDied();
}

void Machine::PowerOff() {
  if (firewall) firewall.emplace();
  powered_ = false;
  around.fabric.SetPower(place, false);
  KillGateway();
  disk.OnPowerLost();
  tenure = kLongAgo;
  holds_addresses = {};
}

void Machine::PowerOn() {
  if (!std::exchange(powered_, true)) {
    revealed = {};
    booted_at = now();
  }
  around.fabric.SetPower(place, true);
}

}  // namespace hitless::sim
