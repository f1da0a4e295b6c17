#pragma once

#include "pair/arbiter.h"
#include "pair/mate.h"
#include "pair/progress.h"

namespace hitless::pair {

// What a node without a say should do next.
enum class Prospect {
  kWait,
  kFollow,  // the mate is primary
  kResume,  // our copy is proved to have all that was revealed
  kEnd,     // nobody is known to be able to continue the lineage: see to it that nobody does
  kSpool,   // the lineage of what we hold has ended
  kFound,   // nobody has any state: begin a lineage
};

// Whether nobody went on from `remains` before their lineage ended, so that every commit in them holds.
bool HadNoSuccessor(const Remains& remains, const Record& record);
// Whether a spool of them is exact. Of a WAL that is never known, because it may have lost its last moments.
bool IsLastWholeState(const Remains& remains, const Record& record);

// What a joining node tells its mate, with that record. Nothing if it knows nothing of the lineage.
std::optional<Vote> VoteOf(const Progress& progress, const std::optional<Remains>& remains, const Record& record);
// That of a mate whose process is not the record's primary. It holds for one record.
std::optional<Vote> VoteOfMate(const Arbiter& arbiter, const Mate& mate);

// The node has been listening for its mate since `joined_at`, and has been awake for `joining_for` of that time.
Prospect FindProspect(const Config& config, const Arbiter& arbiter, const Mate& mate, const Progress& progress,
                      const std::optional<Remains>& remains, Instant joined_at, Duration joining_for);

// Whether the record's primary, on the other machine, has been silent for so long that we give it up.
bool HasGivenUpOnMate(const Arbiter& arbiter, const Mate& mate, Duration listening_for);

}  // namespace hitless::pair
