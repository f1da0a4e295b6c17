#pragma once

#include "spool/orders.h"

// When the primary forgets what has been released of a lineage.
//
// Those names are needed for as long as some machine may hold a copy of that lineage. A machine that is away holds only
// lineages from before it left. So they are kept, however many they are, until every machine that can have had the
// lineage is present, and has nothing of it. After that only a backup could bring a copy, and a little is kept for
// that.
namespace hitless::spool {

// What the primary knows of the machines that may hold ended lineages.
struct Custody {
  bool are_all_present = false;  // Those that hold the sides now have listed all their spools, and have the same.
  // Lineages of this one's cluster, from this one on, have been on no other machine.
  std::optional<Lineage> same_holders_since;
  bool has_fixed_holders = false;  // No lineage has.
  size_t memory = SIZE_MAX;        // for each application's names

  bool MayBeElsewhere(const Lineage& lineage) const;
  friend bool operator==(const Custody&, const Custody&) = default;
};

// Enough for all that the fullest lineage can leave with that much receive and send memory.
size_t MemoryForReleases(size_t receive_memory, size_t send_memory);

struct Forgetting {
  mailbox::ReleasesForgotten fact;
  bool may_be_needed = false;  // The memory is full of such names.
};

// `held` has the lineages that some spool on the primary is about.
std::optional<Forgetting> NextToForget(const mailbox::Releases& releases, const Custody& custody,
                                       const LineagesOfApplications& held, const Lineage& living);

}  // namespace hitless::spool
