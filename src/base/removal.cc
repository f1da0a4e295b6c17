#include "base/removal.h"

#include "base/overloaded.h"

namespace hitless {

std::optional<Permit> PermitRemoval(const Proof& proof) {
  const Overloaded holds{[](proof::WholeWal wal) { return wal.reaches > 0 && wal.reaches >= wal.needed; },
                         [](proof::MemoryInstead memory) { return !memory.is_disk_required && memory.is_copy_whole; },
                         [](proof::CopiesSaved copies) { return !copies.is_any_unsaved; },
                         [](proof::OwnersWord word) { return word.is_given; },
                         [](proof::SuccessorInTurn successor) { return successor.is_taken; },
                         [](proof::LaterCopy copy) { return copy.is_provisional && copy.is_of_its_lineage; }};
  return std::visit(holds, proof) ? std::optional(Permit()) : std::nullopt;
}

}  // namespace hitless
