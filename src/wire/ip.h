#pragma once

#include <optional>

#include "base/address.h"

// The headers around an SCTP packet, for the few who must look at them: the kernel deals with them otherwise.
namespace hitless::wire {

inline constexpr size_t kIpv4HeaderSize = 20;  // without options
inline constexpr size_t kIpv6HeaderSize = 40;
inline constexpr size_t kUdpHeaderSize = 8;

// RFC 791, 3.1 and RFC 8200, 3. Extension headers are not followed.
struct IpHeaders {
  IpAddress source;
  IpAddress destination;
  size_t ip_size = 0;
  bool udp = false;  // RFC 6951

  // Returns nothing unless they are whole.
  static std::optional<IpHeaders> Parse(ByteView packet);
  size_t size() const { return ip_size + (udp ? kUdpHeaderSize : 0); }
};

// RFC 1071, over an even number of bytes.
uint16_t InternetChecksum(ByteView bytes);

}  // namespace hitless::wire
