#pragma once

#include "world/disk.h"

// Damage to a WAL.
namespace hitless::sim {

// Returns the files as they would then be, or nothing if no such damage is possible.
std::optional<Disk::Files> WithBitFlipped(Disk::Files files, Dice& dice);

// Put back later, this looks like a crash at this moment. So does a WAL that was cut
// short, or whose last batches have rotted: those leave rubbish at the end.
Disk::Files AsRecentCopy(Disk::Files files, Dice& dice);

// Anywhere in any file.
void FlipBit(SpoolFolder& folder, Dice& dice);

}  // namespace hitless::sim
