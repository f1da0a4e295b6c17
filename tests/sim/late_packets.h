#pragma once

#include "known_stalls.h"

// A primary's last packets can reach the peers long after its successor's first: a thread without the kernel's fence is
// held up before its system call, or the network holds them. They must change nothing.
namespace hitless::sim {

void PrepareLatePackets(Plan& plan, KnownStall::Variant variant);
void DeposePrimariesWhosePacketsComeLate(Site& site, KnownStall::Variant variant);

}  // namespace hitless::sim
