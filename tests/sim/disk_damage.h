#pragma once

#include "pair/record.h"
#include "world/disk.h"

// Damage to a WAL.
namespace hitless::sim {

// These two, a node must notice by itself, or with its mate. Each returns the files as they would then be, or nothing
// if no such damage is possible.
std::optional<Disk::Files> WithBitFlipped(Disk::Files files, Dice& dice);
std::optional<Disk::Files> AsOldCopy(const Disk::Files& copy, const pair::WalMark& recorded, const Disk::Files& mates);

// Put back later, this looks like a crash at this moment, and only the peers can tell. So does a WAL that was cut
// short, or whose last batches have rotted: those leave rubbish at the end.
Disk::Files AsRecentCopy(Disk::Files files, Dice& dice);

// Anywhere in any file.
void FlipBit(SpoolFolder& folder, Dice& dice);

}  // namespace hitless::sim
