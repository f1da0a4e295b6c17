#pragma once

#include <optional>

#include "base/names.h"

namespace hitless::spool {

// What the primary knows of the machines that may hold ended lineages.
struct Custody {
  bool are_all_present = false;  // Those that hold the sides now have listed all their spools, and have the same.
  // Lineages of this one's cluster, from this one on, have been on no other machine.
  std::optional<Lineage> same_holders_since;
  bool has_fixed_holders = false;   // No lineage has.
  size_t memory = SIZE_MAX;         // for each application's names
  size_t share_of_disk = SIZE_MAX;  // each application's, of the smaller one

  bool MayBeElsewhere(const Lineage& lineage) const { return !are_all_present || MayBeOnFormerHolder(lineage); }
  bool MayBeOnFormerHolder(const Lineage& lineage) const {
    const bool began_since = same_holders_since && same_holders_since->cluster_id == lineage.cluster_id &&
                             same_holders_since->first_epoch <= lineage.first_epoch;
    return !has_fixed_holders && !began_since;
  }
  friend bool operator==(const Custody&, const Custody&) = default;
};

}  // namespace hitless::spool
