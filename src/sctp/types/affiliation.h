#pragma once

#include "sctp/types/config.h"

namespace hitless::sctp {

// Which peer an association belongs to. Limits, shares of the loop, counters and the operator's directives all go by
// this.
struct Affiliation {
  // The address that the handshake used. The others are only the peer's word, so they decide nothing.
  IpAddress origin;
  std::string name;  // that the configuration gives it, if any
  PeerLimits limits;

  static Affiliation Of(const Config& config, const IpAddress& origin, bool is_backend = false);
  std::string ToString() const { return name.empty() ? origin.ToString() : name; }

  friend bool operator==(const Affiliation&, const Affiliation&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.origin, self.name, self.limits); }
};

// The peer that has this address, if it has a name.
const NamedPeer* FindNamedPeer(const Config& config, const IpAddress& address);
// `group` with that peer's own timers, if it has any.
PeerGroup GroupFor(const Config& config, const IpAddress& origin, const PeerGroup& group);

}  // namespace hitless::sctp
