#pragma once

#include <cstdint>

#include "base/names.h"

namespace hitless::pair {

// In the record: the id of the primary's WAL, and an index of the log that some disk is known to reach. Version 1
// resumes the WAL that this names.
struct WalMark {
  // The position of a primary that reveals what no disk has. No log reaches it.
  static constexpr uint64_t kWaived = UINT64_MAX;

  uint64_t id = 0;
  uint64_t position = 0;

  bool is_waived() const { return position == kWaived; }

  friend bool operator==(const WalMark&, const WalMark&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.position); }
};

// A place in a lineage's log, the same on both machines. Of two logs the one with the higher stamp has all that was
// revealed of the other. A longer log of an earlier epoch does not: its tail may have died with its primary.
struct LogStamp {
  Epoch epoch;
  uint64_t index = 0;

  friend auto operator<=>(const LogStamp&, const LogStamp&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.index); }
};

}  // namespace hitless::pair
