#pragma once

#include "spool/collection.h"

namespace hitless::spool {

// Which of the spools that one lineage has left for one application are read.
//
// The latest whole copy has all that was revealed and not committed, even if it is empty. All that an older one has
// beyond it was committed, or was never acknowledged. So the others count only if they are later, or if that copy is
// damaged and an older one takes its place.
struct Selection {
  explicit Selection(std::vector<const Spool*> spools);

  // Whether they have all that was revealed up to that place, unless they are damaged.
  bool Reaches(LogStamp place) const;
  // They have no message, send, checkpoint or entry, and no loss to tell of.
  bool IsEmpty() const;
  // The last commits of the whole copy hold, since nobody went on from an earlier place. Null if somebody may have.
  const Origin* FinalCommits() const;
  // What the partial copies' commits have consumed, as in ConsumedById.
  mailbox::ReleasedNames ConsumedInPartialCopies() const;

  std::vector<const Spool*> given;       // the latest first
  std::vector<const Spool*> superseded;  // likewise
  const Spool* whole = nullptr;          // the latest of that kind, which is among the given ones
  LogStamp reach;                        // of the given ones
  bool is_damaged = false;               // Something that one of them had, or should have, is in none.
  std::vector<SpoolId> replaced;         // files that are missing, and for which these make up
};

// An empty one if it cannot be read.
const Head& HeadOf(const Spool& spool);

}  // namespace hitless::spool
