#pragma once

#include <cstdint>

#include "base/names.h"

namespace hitless {

// A place in a lineage's log, the same on both machines. Of two logs the one with the higher stamp has all that was
// revealed of the other. A longer log of an earlier epoch does not: its tail may have died with its primary.
struct LogStamp {
  Epoch epoch;
  uint64_t index = 0;

  friend auto operator<=>(const LogStamp&, const LogStamp&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.index); }
};

}  // namespace hitless
