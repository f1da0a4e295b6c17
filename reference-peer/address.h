#pragma once

#include <netinet/in.h>

#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace hitless::peer {

// An IPv4 or IPv6 address with an SCTP port.
struct Address {
  static Address Parse(const std::string& host, uint16_t port);
  static Address From(const void* socket_address);

  bool is_ipv6() const { return host.size() == sizeof(in6_addr); }
  socklen_t length() const { return is_ipv6() ? sizeof(sockaddr_in6) : sizeof(sockaddr_in); }
  sockaddr_storage ToSocketAddress() const;
  auto operator<=>(const Address&) const = default;

  std::string host;  // In network order.
  uint16_t port = 0;
};

// The socket API's form of a list: socket addresses of mixed sizes, back to back (RFC 6458, 9.1).
std::vector<char> Pack(std::span<const Address> addresses);

}  // namespace hitless::peer
