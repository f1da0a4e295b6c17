#pragma once

#include <cstdint>

#include "base/log_stamp.h"

namespace hitless::pair {

// In the record: the id of the primary's WAL, and an index of the log that some disk is known to reach. No shorter log
// wins a comparison.
struct WalMark {
  // The position of a primary that reveals what no disk has. No log reaches it.
  static constexpr uint64_t kWaived = UINT64_MAX;

  uint64_t id = 0;
  uint64_t position = 0;

  bool Reaches(const WalMark& other) const { return id == other.id && position >= other.position; }
  bool is_waived() const { return position == kWaived; }

  friend bool operator==(const WalMark&, const WalMark&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.position); }
};

using hitless::LogStamp;

}  // namespace hitless::pair
