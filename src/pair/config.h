#pragma once

#include <algorithm>
#include <array>

#include "base/names.h"
#include "base/time.h"
#include "pair/holders.h"

namespace hitless::pair {

// The networks between the two machines.
enum class Network : uint8_t { kLink, kManagement };
inline constexpr std::array kNetworks = {Network::kLink, Network::kManagement};
constexpr unsigned Index(Network network) { return static_cast<unsigned>(network); }
constexpr Network Other(Network network) { return network == Network::kLink ? Network::kManagement : Network::kLink; }
using hitless::Other;

// Nobody can inherit a lone primary's associations, so it leases to itself. The limit only keeps a dead one's host
// from answering ARP.
inline constexpr Duration kLoneLease = 2s;
// Output leaves the gate only while the lease has this share of `suspect_after` left.
inline constexpr int kLeasePerReserve = 8;
// The host gives the kernel no packet in the last moment of a lease, as the fence might close before it got there.
inline constexpr Duration kLeaseMargin = 2ms;
// The host gives up every request to the arbiter by then.
inline constexpr Duration kLongestArbiterRequest = 2s;
// For the peers to hear that an address has moved to the other machine.
inline constexpr Duration kAddressMove = 300ms;
// A healthy standby may be this late: back-pressure lets a backlog build up, and a loss on the link adds to it.
inline constexpr Duration kOrdinaryLateness = 150ms;
// A primary that is knocked on drops a standby that has missed so many heartbeats. No setting makes that take longer
// than the second limit, so the answer to a later knock shows that the standby lives.
inline constexpr int kHeartbeatsMissedAtKnock = 3;
inline constexpr Duration kLongestSilenceAtKnock = kHeartbeatsMissedAtKnock * kLoneLease / 2;
// A switchover that has not begun by then is called off.
inline constexpr Duration kSwitchoverTimeout = 2s;

// Both machines must have the same, but for `side` and `machine`. timers.h says which durations are legal.
struct Config {
  Side side = Side::kA;
  MachineName machine;  // under which this one holds the side
  bool single = false;  // no mate and no arbiter

  Duration heartbeat_interval = 4ms;
  Duration suspect_after = 20ms;  // of silence; also the length of a lease
  Duration max_timeout = 250ms;   // at most, for a loop or a log that is late, or a network that is known to stall
  Duration slow_standby = 150ms;  // of a silent link; for a log that is merely late, see lateness.h
  Duration arbiter_poll = 1s;
  Duration arbiter_timeout = 250ms;
  Duration cold_start_after = 15s;  // of silence from the only node with state
  Duration vacant_after = 0s;  // of silence from the mate, until a spare may claim its side; zero if there are none

  // Keeps the standby while the link is cut or stands still, by replicating over the management network. In the
  // simulator the log then bears a hitch of 350 ms, against 240. Off so that an upgrade does not put 150 Mbit/s on that
  // network unasked; `hitless init` turns it on. Turn it on wherever it can spare that. See journal/back-pressure.md.
  bool link_fallback = false;
  // The survivor takes the dead machine's address, so a peer with factory timers waits for about one RTO, and not for
  // up to 63 s. Off because the network must let an address move; `hitless init` chooses it if it is given an
  // interface. Turn it on wherever one can. See journal/bug-init-chose-plain-multihoming.md and
  // journal/moving-addresses.md.
  bool adoption = false;
  // Implies adoption. Both machines always hear both addresses, so a power cut stalls for 27 to 45 ms, against 0.7 to
  // 1.4 s. Off because it needs eBPF and a switch that delivers a multicast MAC to both, and an inbound IPv4 packet
  // took 16.2 µs against 8.3. Turn it on if one RTO is too long a stall. See journal/worst-stall.md and
  // journal/moving-addresses.md.
  bool shadowing = false;
  // At most, from when an address is lent until the peers' packets follow it. The host derives it from the method.
  Duration address_move = kAddressMove;
  bool moves_by_hook = false;  // Neither machine may then get an address's packets while it moves.

  // Messages outlive the death of both machines. See journal/bug-both-machines-die.md for its cost.
  bool wal_always = true;
  // A lone primary goes on without a bad disk, instead of waiting for it, so associations outlive the disk. That gain
  // was not measured. Off because a crash then loses messages that were SACKed. Turn it on only if a dropped call is
  // worse than a lost message. See journal/bad-disk.md.
  bool wal_optional = false;
  Duration slow_wal = 400ms;  // a disk that holds up output this long is bad

  Duration lease_reserve() const { return suspect_after / kLeasePerReserve; }
  // A mate that has been silent for so long counts as gone, whatever it was excused for.
  Duration longest_silence() const { return std::max(suspect_after, max_timeout); }

  // A lineage is ended against its primary only once a knock has gone unanswered for so long.
  Duration knock_timeout() const { return arbiter_poll + 2 * arbiter_timeout; }

  bool has_spares() const { return vacant_after > 0s; }
  // How long a machine uses its side's link and management addresses on one confirmation that the side is its own.
  Duration tenure() const { return vacant_after / 2; }

  // How often applications are asked to ping. A pair that is in no hurry need not be woken a hundred times a second.
  Duration ping_interval() const { return std::clamp<Duration>(suspect_after / 4, 10ms, 100ms); }
  Duration application_silence() const { return 10 * ping_interval(); }
};

}  // namespace hitless::pair
