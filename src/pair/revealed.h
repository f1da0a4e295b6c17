#pragma once

#include "pair/record.h"

// A disk cannot show that it is the latest: one that was put back, or that lied about a sync, looks like one whose
// machine died a moment earlier. The mate's disk may be late, and the arbiter may have been put back too. So a log is
// resumed only on the word of the machines' memories. tests/model/disks.pml has the rule.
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
  static void Fields(auto& self, auto&& visit) { visit(self.revealed, self.reach); }
};

}  // namespace hitless::pair
