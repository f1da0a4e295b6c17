#pragma once

#include "sctp/state/control.h"

namespace hitless::sctp {

// A path is a pair of addresses, ours and the peer's. These are their indices in the TCB.
struct PathEnds {
  uint8_t local = 0;
  uint8_t destination = 0;
  std::optional<Side> side;  // whose the local address is; none if it is no longer configured
  bool on_link = false;      // the two share a subnet
};

// The pairs that are worth trying, never none. Our own side's come first, and within a side the peer's primary address.
// A machine that has an address in the destination's subnet is not given paths from its other addresses: its kernel
// would send by the same interface, and the answer would need a second network to work as well.
absl::InlinedVector<PathEnds, 8> PathsOf(const Config& config, const Control& control);

Route RouteOf(const Control& control, const PathEnds& path);

// The association's own way between the ends of `route`, if it has both. A packet that took any other would draw an
// ABORT that bears its tag.
std::optional<Route> RouteLike(const Control& control, const Route& route);

// Whether the peer has ever answered on that path.
bool HasWorked(const Control& control, const PathEnds& path);
// Whether the peer has shown that it can use the private addresses that we have named. The address of the handshake
// shows nothing, since the peer may know that one by a NAT's name for it.
bool UsesPrivateAddresses(const Config& config, const Control& control);
bool MayNotUsePrivateAddresses(const Config& config, const Control& control);  // as in AssociationStatus
bool HasPrivateAddress(const PeerAddresses& addresses);
std::array<bool, 2> SidesThatHaveWorked(const Config& config, const Control& control);  // on some path from each

// The ways from one machine to the peer's confirmed addresses: those that have ever worked, or else all.
absl::InlinedVector<Route, 2> RoutesFrom(const Config& config, Side side, const Control& control);

// One to each confirmed address that has ever answered that machine, or is in its subnet. There may be none.
// An address behind a router may be meant for the other machine alone, if each has a network of its own. It is not if
// that one has as many addresses, and reaches all that this one does. Then every way to it is added.
absl::InlinedVector<Route, 2> RoutesThatShouldWork(const Config& config, Side side, const Control& control);

// As RoutesFrom, for finding out whether that machine reaches the peer at all. If none has ever worked, the one address
// that it can reach may be unconfirmed as yet, so the likeliest way to such an address is added. Only a HEARTBEAT may
// take that.
absl::InlinedVector<Route, 2> RoutesToProbe(const Config& config, Side side, const Control& control);

}  // namespace hitless::sctp
