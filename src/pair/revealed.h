#pragma once

#include "base/time.h"
#include "pair/record.h"

// A disk cannot show that it is the latest: one that was put back, or that lied about a sync, looks like one whose
// machine died a moment earlier. So a log is resumed only on evidence from outside it: the notes of the last primary
// and of the mate that it names. With those, a resumption is as exact as a takeover. A boot takes a note, and the
// lineage then ends. tests/model/notes.pml has these rules.
namespace hitless::pair {

// The note that a node keeps up to date for its next process. The host keeps it in memory that outlasts the process,
// but not a boot. Nothing of the lineage was revealed beyond the higher of `stamp` and that of `mate`'s note.
struct Revealed {
  Lineage lineage;
  Epoch epoch;        // of the latest record that it has acted on
  uint64_t home = 0;  // likewise
  Incarnation self;
  Incarnation mate;  // the only other that may have revealed more; zero if none may
  LogStamp stamp;
  Instant last_turn;  // by this machine's clock, so the mate is not told

  bool was_alone() const { return mate == Incarnation{}; }
  friend bool operator==(const Revealed&, const Revealed&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.lineage, self.epoch, self.home, self.self, self.mate, self.stamp);
  }
};

// What a node tells its mate when neither serves.
struct Vote {
  Revealed revealed;
  std::optional<LogStamp> reach;  // of its copy, if that is whole

  friend bool operator==(const Vote&, const Vote&) = default;
  static void Fields(auto& self, auto&& visit) {
    std::pair<std::optional<std::array<uint8_t, 13>>, bool> unused;
    visit(self.revealed, self.reach, unused.first, unused.second);
  }
};

}  // namespace hitless::pair
