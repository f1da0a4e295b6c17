#pragma once

#include <array>
#include <string>

#include "base/format_level.h"
#include "base/names.h"

namespace hitless::pair {

// The name under which a machine holds a side. The machine that the side was set up with has the empty name.
// Any other's is NAME@ADDRESS, since hosts may share a name, and not their own address on the management network.
using MachineName = std::string;

// As the operator has named it. That is all that version 2 writes.
inline std::string GivenName(const MachineName& machine) { return machine.substr(0, machine.find('@')); }

// What a spare must know to be admitted. Heartbeats leave it out, so holders that differ only in this are equal.
struct NeededFormat {
  FormatLevel level = kOldestFormat;

  friend bool operator==(const NeededFormat&, const NeededFormat&) { return true; }
};

// Which machine has each side: its addresses, and its place in the record. That is one at a time.
//
// A side changes hands only by a swap, and nothing expires, so no clock and no outage of the arbiter can free one. A
// spare's swap needs `vacant`, which only the primary writes, and never together with a standby.
struct Holders {
  std::array<MachineName, 2> names;  // by Side
  bool vacant = false;               // the primary offers the other side to the first spare that claims it
  NeededFormat needed;               // for that offer. A machine that would be refused must not keep others out.

  const MachineName& of(Side side) const { return names[Index(side)]; }

  friend bool operator==(const Holders&, const Holders&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.names[0], self.names[1], self.vacant); }
};

}  // namespace hitless::pair
