#pragma once

#include "base/time.h"
#include "pair/record.h"

// No lineage's name may be used twice: the spools of the first would pass for the living lineage's, and its releases
// for theirs. The record alone cannot ensure that, because an arbiter may come back older than it was. So a lineage
// that begins with a cold start skips some epochs.
//
// - It begins above every epoch that the machines which are present know of.
// - Side A founds only in even epochs, and side B in odd ones. So an absent mate cannot have used the name.
// - This side's own disk may have forgotten too. So the name is the time of day, in seconds since 2026.
// - If that is not above the known epochs, or is absurd, the step is random. A founder that has heard nothing of its
//   mate's epochs draws it from a far wider range, since only chance then keeps it from a name that both have
//   forgotten.
// - If even that chance fails, the two lineages still differ in their random ids: see base/names.h.
namespace hitless::pair {

inline constexpr uint32_t kMostEpochsSkipped = 1000;
// A store that was lost may have named later lineages, and a later lineage should have a later name.
inline constexpr uint32_t kEpochsLeftToLostStore = 10 * kMostEpochsSkipped;

// Renames the lineage that `founding` begins. `latest_known` may be of any cluster, so that spools keep their order.
void GiveUnusedName(Record& founding, Epoch latest_known, Duration unix_time, bool has_heard_mate);

}  // namespace hitless::pair
