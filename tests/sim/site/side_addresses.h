#pragma once

#include "site/machine.h"

namespace hitless::sim {

// The link and management networks' idea of which machine has each side's address. Without spares that never changes.
// With them it is whichever last spoke from that address, so a machine that uses one too long does all the harm it can.
class SideAddresses {
 public:
  explicit SideAddresses(Fabric& fabric) : fabric_(fabric) {}

  void Give(Machine& machine) { owners_[0][Index(machine.side())] = owners_[1][Index(machine.side())] = &machine; }
  // Returns false if the machine may not use the address now.
  bool SpeakFrom(Machine& machine, Wire wire) {
    if (!machine.Has(machine.side())) return false;
    if (fabric_.Connects({wire, machine.place, Place::kElsewhere}))
      owners_[wire == Wire::kLink][Index(machine.side())] = &machine;
    return true;
  }
  // Where frames for that side's address go, whether or not that machine still has it.
  Machine& OwnerOf(Side side, Wire wire) const { return *owners_[wire == Wire::kLink][Index(side)]; }

 private:
  Fabric& fabric_;
  std::array<std::array<Machine*, 2>, 2> owners_{};
};

}  // namespace hitless::sim
