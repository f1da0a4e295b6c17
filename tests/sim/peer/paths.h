#pragma once

#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace hitless::sim {

// How one peer is set up. Its timeouts do not adapt: they start at `rto_min` and double.
struct PeerProfile {
  std::vector<IpAddress> addresses;
  uint16_t port = 0;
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
};

// One of the gateway's addresses.
struct PeerPath {
  IpAddress address;
  bool confirmed = false;
  unsigned errors = 0;
  Instant last_probe = kLongAgo;
  bool probe_unanswered = false;

  Duration Timeout(const PeerProfile& profile) const {
    return std::min(profile.rto_max, profile.rto_min * (1 << std::min(errors, 8u)));
  }
};

// Quick failover (RFC 7829): the confirmed path with the fewest errors, and of those the primary, which comes first.
inline size_t ActivePath(const std::vector<PeerPath>& paths) {
  size_t best = 0;
  for (size_t path = 1; path < paths.size(); ++path) {
    if (paths[path].confirmed && paths[path].errors < paths[best].errors) best = path;
  }
  return best;
}

}  // namespace hitless::sim
