#pragma once

#include "base/parity.h"
#include "spool/folder.h"

// A spool's file is written in *stripes* of a few MiB. Each has whole frames, and then their parity. Both begin at a
// block of the disk, so one bad block cannot touch them both, and costs nothing.
//
// Version 2.0.0 wrote no parity. It steps over ours as it searches for the next frame.
namespace hitless::spool {

struct Legible {
  Bytes bytes;  // with zeros for each block that the disk will not give up
  size_t unread_blocks = 0;
};
Legible ReadLegible(Folder& folder, const std::string& name, uint64_t offset, size_t size);

// Completes the stripe of `frames`, which begins at that offset of the file. No peer may know the `secret`.
void EndStripe(Bytes& frames, uint64_t offset, uint64_t secret);

size_t SizeOfStripe(size_t size_of_frames);

// The frames from `offset` to the end of their stripe, if its parity shows them to be whole or restores them.
std::optional<Bytes> ReadMended(Folder& folder, const std::string& name, uint64_t offset, uint64_t secret);

// Where the stripe ends, if its frames end at `offset` and its parity can be read.
std::optional<uint64_t> EndOfStripe(Folder& folder, const std::string& name, uint64_t offset, uint64_t secret);

// For a file that is one stripe. `frames` are what was read of them. Returns whether they are whole now.
bool MendOnlyStripe(Folder& folder, const std::string& name, uint64_t secret, std::span<uint8_t> frames);

}  // namespace hitless::spool
