#pragma once

#include "spool/file.h"

// The seal follows a lineage from machine to machine: each copy names the keepers that may have gone further. A machine
// that has lost its side drops its copy once the pair is protected again, which would break that chain. So it keeps a
// *trace*: a spool that has nothing but the copy's place in the log and its keepers.
namespace hitless::spool {

// Nothing, if that copy names no keepers. The spools of one copy have the same trace.
std::optional<Index> TraceOf(const Index& index);
bool IsTrace(const Index& index);

}  // namespace hitless::spool
