#pragma once

#include <algorithm>

#include "base/address.h"
#include "channel.h"

namespace hitless::exec {

inline IpAddress IpOf(const Endpoint& endpoint) { return {endpoint.ip}; }
inline bool IsWildcard(const IpAddress& ip) {
  return std::ranges::all_of(ip.bytes(), [](uint8_t octet) { return octet == 0; });
}

// As a socket of that family names it. An IPv6 socket may have asked not to see IPv4 addresses mapped.
inline SocketAddress ToSocketAddress(const IpAddress& ip, uint16_t port, bool as_ipv6) {
  SocketAddress address{.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(port)}};
  if (as_ipv6 || ip.family() == Family::kIpv6) {
    std::memcpy(&address.v6.sin6_addr, ip.octets.data(), ip.octets.size());
  } else {
    address.v4.sin_family = AF_INET;
    std::memcpy(&address.v4.sin_addr, ip.bytes().data(), ip.bytes().size());
  }
  return address;
}

// RFC 6458, 9.1. Returns none if any is malformed.
inline std::vector<Endpoint> Unpack(ByteView packed) {
  std::vector<Endpoint> endpoints;
  while (!packed.empty()) {
    SocketAddress address{.v6 = {}};
    std::memcpy(&address, packed.data(), std::min(packed.size(), sizeof address));
    if (address.size() == 0 || address.size() > packed.size()) return {};
    endpoints.push_back(Endpoint::Of(address));
    packed = packed.subspan(address.size());
  }
  return endpoints;
}

inline ByteView ViewOf(const auto& value) { return {reinterpret_cast<const uint8_t*>(&value), sizeof value}; }
inline ByteView ViewOf(const SocketAddress& address) {
  return {reinterpret_cast<const uint8_t*>(&address), address.size()};
}

}  // namespace hitless::exec
