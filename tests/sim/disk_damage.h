#pragma once

#include "pair/record.h"
#include "world/disk.h"

// Damage to a journal, of the kinds that a node can be asked to notice.
//
// Two kinds are left out, because nothing on the disk or at the arbiter tells them from a crash a moment earlier: rot
// in the last batches, which looks like a torn write, and a copy that is newer than the record's last mark.
namespace hitless::sim {

// Each returns the files as they would then be, or nothing if no such damage is possible.
std::optional<Disk::Files> WithBitFlipped(Disk::Files files, Dice& dice);
std::optional<Disk::Files> AsOldCopy(const Disk::Files& copy, const pair::JournalMark& recorded);

}  // namespace hitless::sim
