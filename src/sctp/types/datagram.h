#pragma once

#include "base/address.h"
#include "wire/packet.h"

namespace hitless::sctp {

enum class Transport : uint8_t { kUdp, kIp };  // RFC 6951, or directly over IP

struct Route {
  IpAddress local;
  IpAddress remote;
  uint16_t remote_udp_port = 0;  // 0 directly over IP
  Transport transport = Transport::kUdp;

  friend bool operator==(const Route&, const Route&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.local, self.remote, self.remote_udp_port, self.transport); }
};

// One SCTP packet, from its common header on, and the way that it came or is to go.
struct Datagram {
  Route route;
  ByteView packet;
  // Only a routine SACK: nobody is held up if it waits a few milliseconds for company. The link does not carry this.
  bool may_wait = false;
  uint8_t dscp = 0;
  uint8_t hop_limit = 0;           // zero for the host's own. The link does not carry this either.
  bool checksum_verified = false;  // by the thread that received it; nor this
  bool perishable = false;         // For SendWith: it needs DiscountWait. Nor this.
  bool is_untried = false;         // Its destination has never answered an address of this machine's. Nor this.
  uint16_t mtu = 0;                // If set, the packet is too large for its path, and must leave as IP fragments.

  bool IsIntact() const { return checksum_verified || wire::HasValidChecksum(packet); }
  static void Fields(auto& self, auto&& visit) { visit(self.route, self.packet, self.dscp); }
};

}  // namespace hitless::sctp
