#pragma once

#include <cstdint>

#include "base/names.h"

namespace hitless::pair {

// Stands for the WAL of a copy that was not read from one.
inline constexpr uint64_t kNoWal = 0;
// Stands for a WAL that does not end in Sole. No record names it, so it is never resumed alone.
inline constexpr uint64_t kSharedWal = UINT64_MAX;

// In the record: the id under which a WAL may be resumed alone, and an index of the log that some disk is known to
// reach. No log that is shorter is resumed in any way.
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

// A place in a lineage's log, the same on both machines. Of two logs the one with the higher stamp has all that was
// revealed of the other. A longer log of an earlier epoch does not: its tail may have died with its primary.
struct LogStamp {
  Epoch epoch;
  uint64_t index = 0;

  friend auto operator<=>(const LogStamp&, const LogStamp&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.index); }
};

// What a node tells its mate when neither serves, so that the two can compare their logs. Only a node with a whole
// copy has a vote: an empty disk does not say that nothing was revealed on the strength of it.
struct Vote {
  LogStamp reach;         // Nothing later was revealed on the strength of this machine's disk.
  LogStamp mate_reached;  // The mate's disk was known to have this much. If it has less now, it was put back.
  bool can_resume = true;
  LogStamp revealed;      // by this machine, as far as it knows: see node::Revealed
  bool is_quiet = false;  // Nothing that it sent beyond that can still be in the network.

  friend bool operator==(const Vote&, const Vote&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.reach, self.mate_reached, self.can_resume, self.revealed, self.is_quiet);
  }
};

}  // namespace hitless::pair
