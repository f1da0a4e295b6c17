#pragma once

#include <cstdint>

namespace hitless::pair {

// Stands for the WAL of a copy that was not read from one.
inline constexpr uint64_t kNoWal = 0;

// The one WAL that a restarted primary may resume from, and how far it is known to reach.
struct WalMark {
  uint64_t id = 0;
  uint64_t position = 0;

  bool Reaches(const WalMark& other) const { return id == other.id && position >= other.position; }

  friend bool operator==(const WalMark&, const WalMark&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.position); }
};

}  // namespace hitless::pair
