#pragma once

#include <cstdint>

namespace hitless::pair {

// Stands for the journal of a copy that was not read from one.
inline constexpr uint64_t kNoJournal = 0;

// The one journal that a restarted primary may resume from, and how far it is known to reach.
struct JournalMark {
  uint64_t id = 0;
  uint64_t position = 0;

  bool Reaches(const JournalMark& other) const { return id == other.id && position >= other.position; }

  friend bool operator==(const JournalMark&, const JournalMark&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.position); }
};

}  // namespace hitless::pair
