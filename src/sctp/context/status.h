#pragma once

#include "sctp/state/control.h"

// What the operator may ask about an association.
namespace hitless::sctp {

// RFC 9260, 5.4 and 8.2; RFC 7829, 3. A path is unavailable while the machine that has its local address does not
// serve.
enum class PathState : uint8_t { kActive, kPotentiallyFailed, kInactive, kUnconfirmed, kUnavailable };

constexpr std::string_view ToString(PathState state) {
  constexpr std::string_view kNames[] = {"active", "potentially-failed", "inactive", "unconfirmed", "unavailable"};
  return kNames[static_cast<size_t>(state)];
}

struct PathStatus {
  IpAddress local;
  std::optional<Side> side;  // whose that is
  IpAddress address;
  uint16_t udp_port = 0;
  PathState state = PathState::kActive;
  bool primary = false;  // the peer's address is
  bool in_use = false;
  Duration round_trip{};  // smoothed; zero until this primary has measured it
  Duration rto{};
  size_t congestion_window = 0;
  bool confirmed = true;  // The peer has shown that it has that address, and not merely listed it.
};

struct AssociationStatus {
  AssociationId id;
  State state = State::kEstablished;
  Affiliation peer;
  Duration opened_at{};  // in Unix time
  std::string application;
  std::string group;
  Transport transport = Transport::kUdp;
  uint16_t local_port = 0;
  uint16_t peer_port = 0;
  std::vector<PathStatus> paths;
  size_t unread_bytes = 0;  // these three in Charge() units
  size_t held_bytes = 0;
  size_t queued_bytes = 0;
  bool offers_set_primary = false;
  std::optional<Side> peer_primary;         // whose address the peer prefers, if known
  std::array<bool, 2> reached{};            // by Side: the peer has probed or used that address
  std::array<bool, 2> reaches{true, true};  // by Side: that machine has a path to the peer that works
  Duration peer_failover{};                 // from the peer group
  uint32_t peer_window = 0;                 // these two are zero until this primary has woken the association
  size_t outstanding_chunks = 0;
  Duration queue_age{};    // of the oldest send; see node::QueueAges
  Duration inbound_age{};  // of the oldest message that it holds of the peer's
  // We have named some. The peer may be beyond a NAT, and has not shown that it can use ours.
  bool may_not_use_private_addresses = false;
  bool is_peer_away = false;  // It has stopped answering both machines' probes.
  bool is_internal = false;   // Both of its ends are this pair's.
};

}  // namespace hitless::sctp
