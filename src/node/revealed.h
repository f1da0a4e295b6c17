#pragma once

#include "base/time.h"
#include "pair/wal_mark.h"

namespace hitless::node {

// What a machine knows, apart from its disk, of how much it has revealed as a primary. The host keeps this in memory
// that outlasts the process, but not a boot. So whoever puts a disk back does not put this back with it.
struct Revealed {
  Lineage lineage;
  pair::LogStamp stamp;
  Instant known_since;  // Of the time before, it says nothing.

  pair::LogStamp In(const Lineage& wanted) const { return wanted == lineage ? stamp : pair::LogStamp{}; }
};

}  // namespace hitless::node
