#pragma once

#include <optional>
#include <set>

#include "base/roll.h"

namespace hitless::spool {

// What the primary knows of the machines that may hold ended lineages.
struct Custody {
  Roll roll;
  // Nothing for a single gateway, which waits for nobody.
  std::optional<MachineId> mate;
  bool hears_mate = false;
  bool has_spares = false;
  // Of its spools, once it is heard to have spooled and listed every copy of an ended lineage.
  std::optional<uint64_t> mates_digest;
  std::set<std::string> applications;  // that are configured

  friend bool operator==(const Custody&, const Custody&) = default;
};

}  // namespace hitless::spool
