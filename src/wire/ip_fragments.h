#pragma once

#include <optional>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"

namespace hitless::wire {

// What the headers around an SCTP packet say.
struct IpEnvelope {
  struct UdpPorts {
    uint16_t source = 0;
    uint16_t destination = 0;
  };

  IpAddress source;
  IpAddress destination;
  std::optional<UdpPorts> udp;  // RFC 6951
  uint8_t dscp = 0;
  uint8_t hop_limit = 64;
  uint32_t identification = 0;  // IPv4 takes its lower half.
};

// The whole IP packets, of at most `mtu` bytes each, that carry one SCTP packet as fragments (RFC 791, 3.2 and
// RFC 8200, 4.5). The kernel would fragment only for an MTU that ICMP has told it of.
std::vector<Bytes> CutIntoFragments(const IpEnvelope& envelope, ByteView packet, size_t mtu);

}  // namespace hitless::wire
