#pragma once

#include <array>
#include <bit>
#include <compare>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace hitless {

enum class Family : uint8_t { kIpv4, kIpv6 };

// An IPv4 or IPv6 address. IPv4 is kept in its mapped form, ::ffff:a.b.c.d.
struct IpAddress {
  static constexpr std::array<uint8_t, 12> kMappedPrefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

  std::array<uint8_t, 16> octets{};

  static std::optional<IpAddress> Parse(std::string_view text);
  static std::optional<IpAddress> FromBytes(ByteView bytes);  // 4 or 16, in network order

  Family family() const {
    return std::memcmp(octets.data(), kMappedPrefix.data(), kMappedPrefix.size()) == 0 ? Family::kIpv4 : Family::kIpv6;
  }
  ByteView bytes() const;  // 4 or 16, in network order
  std::string ToString() const;

  friend auto operator<=>(const IpAddress&, const IpAddress&) = default;
  // Two words, where the default would call a function.
  friend bool operator==(const IpAddress& a, const IpAddress& b) {
    using Words = std::array<uint64_t, 2>;
    const auto x = std::bit_cast<Words>(a.octets), y = std::bit_cast<Words>(b.octets);
    return ((x[0] ^ y[0]) | (x[1] ^ y[1])) == 0;
  }
  template <typename H>
  friend H AbslHashValue(H hash, const IpAddress& address) {
    return H::combine_contiguous(std::move(hash), address.octets.data(), address.octets.size());
  }
  static void Fields(auto& self, auto&& visit) { visit(self.octets); }
};

// An address with a prefix length, such as 192.0.2.1/24.
struct IpNetwork {
  IpAddress address;
  uint8_t prefix_length = 0;

  static std::optional<IpNetwork> Parse(std::string_view text);  // a bare address is a network of one

  bool Contains(const IpAddress& other) const;
  std::string ToString() const;

  friend bool operator==(const IpNetwork&, const IpNetwork&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.address, self.prefix_length); }
};

}  // namespace hitless
