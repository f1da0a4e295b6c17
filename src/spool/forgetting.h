#pragma once

#include "spool/orders.h"

// When the primary forgets what has been released of a lineage.
//
// Those names are needed for as long as some machine may hold a copy of that lineage. A machine that is away holds only
// lineages from before it left. So they are kept, however many they are, until every machine that can have had the
// lineage is present, and has nothing of it. After that only a backup could bring a copy. For that they
// are kept while the memory and the disks have room. Those of sends, checkpoints and entries go first: they take the
// most, and the name of a spool covers those that it has.
namespace hitless::spool {

// Enough for all that the fullest lineage can leave with that much receive and send memory.
size_t MemoryForReleases(size_t receive_memory, size_t send_memory);

struct Forgetting {
  mailbox::ReleasesForgotten fact;
  bool may_be_needed = false;   // The memory is full of such names.
  mailbox::ReleasedNames kept;  // These are to be released anew.
};

// `held` has the lineages that some spool on the primary is about.
std::optional<Forgetting> NextToForget(const mailbox::Releases& releases, const Custody& custody,
                                       const LineagesOfApplications& held, const Lineage& living);

}  // namespace hitless::spool
