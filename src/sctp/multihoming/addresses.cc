#include "sctp/multihoming/addresses.h"

#include <algorithm>

namespace hitless::sctp {
namespace {

bool IsLoopback(const IpAddress& address) {
  constexpr IpAddress kIpv6Loopback{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};
  return address.family() == Family::kIpv4 ? address.bytes()[0] == 127 : address == kIpv6Loopback;
}

// Such an address means nothing without the name of an interface.
bool IsIpv6LinkLocal(const IpAddress& address) { return address.octets[0] == 0xfe && address.octets[1] >> 6 == 2; }

}  // namespace

const IpAddress* ServiceAddress(const Config& config, Side side, Family family) {
  for (const IpAddress& address : config.addresses[Index(side)]) {
    if (address.family() == family) return &address;
  }
  return nullptr;
}

std::optional<Side> SideOf(const Config& config, const IpAddress& address) {
  for (const Side side : kSides) {
    const auto& addresses = config.addresses[Index(side)];
    if (std::find(addresses.begin(), addresses.end(), address) != addresses.end()) return side;
  }
  return std::nullopt;
}

bool IsWildcard(const IpAddress& address) {
  const ByteView bytes = address.bytes();
  return std::all_of(bytes.begin(), bytes.end(), [](uint8_t octet) { return octet == 0; });
}

bool IsUnicast(const IpAddress& address) {
  const uint8_t first_octet = address.bytes()[0];
  return !IsWildcard(address) && (address.family() == Family::kIpv4 ? first_octet < 224 : first_octet != 0xff);
}

bool IsInScope(const Config& config, const IpAddress& claimed, const IpAddress& source) {
  return IsUnicast(claimed) && !IsIpv6LinkLocal(claimed) && !SideOf(config, claimed) &&
         (!IsLoopback(claimed) || IsLoopback(source));
}

}  // namespace hitless::sctp
