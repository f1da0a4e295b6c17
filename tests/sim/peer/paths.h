#pragma once

#include <vector>

#include "base/address.h"
#include "base/names.h"
#include "base/time.h"

namespace hitless::sim {

// A NAT or a firewall before a peer.
enum class Wall : uint8_t {
  kNone,
  kDropsUnasked,    // what comes from an address that the peer has not written to
  kRejectsUnasked,  // the same, with an ABORT, as a NAT does that has an SCTP stack
  kOnlyDialled,     // Nothing passes, either way, but for the address of the peer's last INIT.
};

// How one peer is set up. Its timeouts start at `rto_min` and double.
struct PeerProfile {
  std::vector<IpAddress> addresses;
  uint16_t port = 0;
  uint16_t service_port = 0;  // that it dials; zero for the first listener's
  bool over_udp = true;
  bool listens = false;
  uint16_t streams = 4;
  uint32_t window = 64 * kKiB;
  size_t fragment_size = 1200;
  size_t chunks_in_flight = 16;
  Duration sack_delay = 0ms;
  Duration rto_min = 100ms;
  Duration rto_max = 400ms;
  Duration heartbeat_interval = 1s;
  Duration give_up_after = 8s;  // of silence
  bool quick_failover = true;   // RFC 7829
  Wall wall = Wall::kNone;
  std::optional<Side> barred;  // Its wall does not even let it dial that machine's address.
  // Its timeouts follow the round trips, and one resends only what is older than their estimate. A chunk that has
  // changed paths gets no fast retransmission.
  bool resends_as_usrsctp = false;
  bool heeds_cookie_acks = false;  // usrsctp takes one for a sign of life.
  // It knows the gateway by the address of a one-to-one NAT, so those that the gateway names lead nowhere.
  bool is_beyond_nat = false;
  bool offers_asconf = false;  // It obeys Set-Primary, and only acknowledges the other requests.
};

// One of the gateway's addresses.
struct PeerPath {
  IpAddress address;
  bool confirmed = false;
  bool is_out_of_scope = false;  // usrsctp takes it for confirmed, and drops what it sends there.
  bool was_made_primary = false;
  unsigned errors = 0;
  Instant last_probe = kLongAgo;
  bool probe_unanswered = false;
  Duration round_trip{};  // These two stay zero unless the peer measures them.
  Duration variation{};

  // RFC 9260, 6.3.1.
  void OnRoundTrip(Duration sample) {
    const bool is_first = round_trip == 0s;
    variation = is_first ? sample / 2 : (3 * variation + std::chrono::abs(round_trip - sample)) / 4;
    round_trip = is_first ? sample : (7 * round_trip + sample) / 8;
  }
  Duration estimate() const { return round_trip + 4 * variation; }
  Duration Timeout(const PeerProfile& profile) const {
    return std::min(profile.rto_max, std::max(profile.rto_min, estimate()) * (1 << std::min(errors, 8u)));
  }
  // The errors that count against its use. Without quick failover it is either active or not (RFC 9260, 8.2).
  unsigned Demerits(const PeerProfile& profile) const {
    constexpr unsigned kPathMaxRetransmissions = 5;
    return profile.quick_failover || errors > kPathMaxRetransmissions ? errors : 0;
  }
};

// The confirmed path with the fewest demerits, and of those the primary, which at first is the first.
inline size_t ActivePath(const std::vector<PeerPath>& paths, const PeerProfile& profile) {
  size_t best = 0;
  for (size_t path = 1; path < paths.size(); ++path) {
    const unsigned to_beat = paths[best].Demerits(profile) + (paths[path].was_made_primary ? 1 : 0);
    if (paths[path].confirmed && paths[path].Demerits(profile) < to_beat) best = path;
  }
  return best;
}

// Without quick failover, a chunk that has timed out goes to the next active path (RFC 9260, 6.4.1).
inline size_t PathAfterTimeout(const std::vector<PeerPath>& paths, const PeerProfile& profile, size_t failed) {
  for (size_t step = 1; !profile.quick_failover && step <= paths.size(); ++step) {
    const size_t path = (failed + step) % paths.size();
    if (paths[path].confirmed && paths[path].Demerits(profile) == 0) return path;
  }
  return ActivePath(paths, profile);
}

}  // namespace hitless::sim
