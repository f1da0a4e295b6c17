#pragma once

#include <memory>

#include "check/circumstances.h"
#include "node/config.h"
#include "pair/revealed.h"
#include "site/defects.h"
#include "site/processor.h"
#include "site/walls.h"
#include "world/arbiter.h"
#include "world/disk.h"

namespace hitless::sim {

class Copies;
class Gateway;
class Lookout;
class Segment;
class SideAddresses;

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
    SideAddresses& side_addresses;
    Circumstances& circumstances;
    Copies& copies;
    Defect defect;
  };

  Machine(Surroundings surroundings, Place place, node::Config config, LocalClock clock, bool fenced);
  ~Machine();

  // These two also start and kill a spare's lookout.
  void StartGateway();
  void KillGateway();
  void TakeSide(Side side);
  void LeaveSide();
  void PowerOff();
  void PowerOn();

  Gateway* gateway() const;  // null unless one is running
  bool idle() const;
  Side side() const { return config.pair.side; }  // the last that it has served
  pair::MachineName NameAs(Side side) const { return pair::MachineName(PlaceOf(side) == place ? "" : Name(place)); }
  // That side's link and management addresses.
  bool Has(Side side) const { return !config.pair.has_spares() || (side == this->side() && now() < tenure); }
  bool powered() const { return powered_; }
  Instant now() const { return clock.Local(around.run.now()); }
  bool FenceIsOpen() const { return !fenced_ || now() < fence; }

  const Surroundings around;
  const Place place;
  node::Config config;
  const LocalClock clock;
  Disk disk;
  pair::Revealed revealed;  // since its boot
  Processor processor;
  std::optional<ConnectionTracking> firewall;
  Instant fence = kLongAgo;
  Instant tenure = kLongAgo;
  bool has_unread_wal = false;            // one was put back, and no gateway has started since
  std::array<bool, 2> holds_addresses{};  // by Side

 private:
  bool fenced_;
  bool powered_ = true;
  bool has_side_;  // as its note on the disk says
  std::vector<std::unique_ptr<Lookout>> lookouts_;
  std::vector<std::unique_ptr<Gateway>> processes_;  // the dead too, as things are still on their way to them
};

}  // namespace hitless::sim
