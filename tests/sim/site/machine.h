#pragma once

#include <memory>

#include "check/circumstances.h"
#include "node/config.h"
#include "site/defects.h"
#include "world/arbiter.h"
#include "world/disk.h"

namespace hitless::sim {

class Copies;
class Gateway;
class Segment;

// A clock with an origin and a rate of its own.
struct LocalClock {
  Duration offset{};
  int64_t parts_per_million = 1'000'000;

  Instant Local(Instant global) const;
  Instant Global(Instant local) const;  // the first at which the clock has reached `local`
};

// One of the pair's machines: what outlasts a gateway process.
class Machine {
 public:
  struct Surroundings {
    Run& run;
    Fabric& fabric;
    Arbiter& arbiter;
    Segment& segment;
    Circumstances& circumstances;
    Copies& copies;
    Defect defect;
  };

  Machine(Surroundings surroundings, node::Config config, LocalClock clock, bool fenced);
  ~Machine();

  void StartGateway();
  void KillGateway();
  void PowerOff();
  void PowerOn();

  Gateway* gateway() const;  // null unless one is running
  Side side() const { return config.pair.side; }
  bool powered() const { return powered_; }
  Instant now() const { return clock.Local(around.run.now()); }
  bool FenceIsOpen() const { return !fenced_ || now() < fence; }

  const Surroundings around;
  const node::Config config;
  const LocalClock clock;
  Machine* mate = nullptr;
  Disk disk;
  Instant fence = kLongAgo;
  std::array<bool, 2> holds_addresses{};  // by Side

 private:
  bool fenced_;
  bool powered_ = true;
  std::vector<std::unique_ptr<Gateway>> processes_;  // the dead too, as things are still on their way to them
};

}  // namespace hitless::sim
