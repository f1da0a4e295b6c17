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

// Both machines must have the same, but for `side` and `machine`.
struct Config {
  Side side = Side::kA;
  MachineName machine;  // under which this one holds the side
  bool single = false;  // no mate and no arbiter

  Duration heartbeat_interval = 4ms;
  Duration suspect_after = 20ms;  // of silence; also the length of a lease
  Duration patience = 250ms;      // at most, for a loop or a log that is late, or a network that is known to stall
  Duration slow_standby = 150ms;  // of a silent link; for a log that is merely late, see lateness.h
  Duration arbiter_poll = 1s;
  Duration arbiter_timeout = 250ms;
  Duration afresh_after = 15s;  // of silence from the only node with state
  Duration vacant_after = 0s;   // of silence from the mate, until a spare may claim its side; zero if there are none

  bool link_fallback = false;
  bool adoption = false;
  bool shadowing = false;  // implies adoption

  bool journal_always = false;
  bool journal_optional = false;  // a lone primary goes on without a bad disk, instead of waiting for it
  Duration slow_journal = 400ms;  // a disk that holds up output this long is bad

  // An idle lone primary renews its lease with each heartbeat, and may be one late.
  static constexpr Duration kLongestHeartbeatInterval = kLoneLease / 2;
  // Beyond this not even a new lease of a lone primary's has the reserve, so it could never send.
  static constexpr Duration kLongestSuspectAfter = kLeasePerReserve * kLoneLease;

  Duration lease_reserve() const { return suspect_after / kLeasePerReserve; }
  // A lease runs from the heartbeat that the mate has echoed, so it is two intervals old when the next one comes. It
  // must then still have the `margin` that the host needs to send, and must outlast one lost datagram.
  Duration least_suspect_after(Duration margin) const {
    return 2 * heartbeat_interval + std::max(margin, heartbeat_interval);
  }
  // A node must have been able to read the record twice before it believes that nobody writes it.
  Duration least_afresh_after() const { return 2 * arbiter_poll + arbiter_timeout; }

  bool has_spares() const { return vacant_after > 0s; }
  // How long a machine uses its side's link and management addresses on one confirmation that the side is its own.
  Duration tenure() const { return vacant_after / 2; }
  // A tenure must span a poll of the arbiter, and any silence that a takeover waits for.
  Duration least_vacant_after() const {
    return 2 * std::max({arbiter_poll + arbiter_timeout, suspect_after, patience});
  }

  // How often applications are asked to ping. A pair that is in no hurry need not be woken a hundred times a second.
  Duration ping_interval() const { return std::clamp<Duration>(suspect_after / 4, 10ms, 100ms); }
  Duration application_silence() const { return 10 * ping_interval(); }
};

}  // namespace hitless::pair
