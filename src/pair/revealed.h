#pragma once

#include "base/time.h"
#include "pair/record.h"

// A disk cannot show that it is the latest: one that was put back, or that lied about a sync, looks like one whose
// machine died a moment earlier. So a log is resumed only on evidence from outside it. tests/model/disks.pml has both
// kinds.
//
// - The machines' notes *prove* it, and the resumption is as exact as a takeover.
// - A boot has taken a note, but both machines wrote the log to the end, and *compare* their copies. One disk may have
//   been late, so that is no proof, and the associations are on probation.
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
  Instant last_turn;    // by this machine's clock, so the mate is not told
  Instant in_touch_at;  // likewise: see Membership

  bool was_alone() const { return mate == Incarnation{}; }
  friend bool operator==(const Revealed&, const Revealed&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.lineage, self.epoch, self.home, self.self, self.mate, self.stamp);
  }
};

// What a copy says of itself, if the primary revealed only what one of the two disks had.
struct Sharing {
  LogStamp mate_reached;  // The mate's disk was known to have this much. If it has less now, it was put back.
  bool is_sole = false;   // The mate's disk did not count at the end.

  friend bool operator==(const Sharing&, const Sharing&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.mate_reached, self.is_sole); }
};

// What a node tells its mate when neither serves.
struct Vote {
  Revealed revealed;
  std::optional<LogStamp> reach;  // of its copy, if that is whole
  std::optional<Sharing> sharing;
  bool is_quiet = false;  // Nothing that the machine sent before its boot can still be in the network.

  friend bool operator==(const Vote&, const Vote&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.revealed, self.reach, self.sharing, self.is_quiet); }
};

}  // namespace hitless::pair
