#pragma once

#include <fmt/core.h>

#include "base/address.h"
#include "base/names.h"

namespace hitless::sim {

// The signaling networks of a site. Nothing routes between two, and a peer has an address on each.
enum class Signaling : uint8_t {
  kOne,
  kTwo,      // each machine is on both
  kOneEach,  // A is on the first, and B on the second
};

inline constexpr size_t kMostNetworks = 2;

constexpr bool IsOn(Signaling signaling, Side side, size_t network) {
  if (signaling == Signaling::kTwo) return true;
  return network == (signaling == Signaling::kOneEach ? Index(side) : 0);
}

inline IpAddress Address(bool ipv6, size_t network, size_t subnet, size_t host) {
  return *IpAddress::Parse(ipv6 ? fmt::format("2001:db8:{}:{}::{}", network, subnet, host)
                                : fmt::format("10.{}.{}.{}", network, subnet, host));
}

inline IpNetwork WithPrefix(const IpAddress& address) {
  return {address, static_cast<uint8_t>(address.family() == Family::kIpv4 ? 16 : 48)};
}

inline size_t NetworkOf(const IpAddress& address) { return address.bytes()[address.family() == Family::kIpv4 ? 1 : 5]; }

}  // namespace hitless::sim
