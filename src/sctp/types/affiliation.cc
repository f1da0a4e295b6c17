#include "sctp/types/affiliation.h"

namespace hitless::sctp {

Affiliation Affiliation::Of(const Config& config, const IpAddress& origin, bool is_backend) {
  const NamedPeer* const named = FindNamedPeer(config, origin);
  if (named) return {origin, named->name, named->limits};
  return {origin, {}, is_backend ? PeerLimits{} : config.peer_limits};
}

const NamedPeer* FindNamedPeer(const Config& config, const IpAddress& address) {
  for (const NamedPeer& peer : config.peers) {
    for (const IpNetwork& network : peer.addresses) {
      if (network.Contains(address)) return &peer;
    }
  }
  return nullptr;
}

PeerGroup GroupFor(const Config& config, const IpAddress& origin, const PeerGroup& group) {
  const NamedPeer* const named = FindNamedPeer(config, origin);
  return named && named->timers ? group.TimedAs(*named->timers) : group;
}

}  // namespace hitless::sctp
