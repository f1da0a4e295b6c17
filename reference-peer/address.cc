#include "address.h"

#include <arpa/inet.h>

#include "require.h"

namespace hitless::peer {
namespace {

template <typename Host>
std::string Bytes(const Host& host) {
  return {reinterpret_cast<const char*>(&host), sizeof host};
}

}  // namespace

Address Address::Parse(const std::string& host, uint16_t port) {
  if (in_addr ipv4; inet_pton(AF_INET, host.c_str(), &ipv4) == 1) return {Bytes(ipv4), port};
  if (in6_addr ipv6; inet_pton(AF_INET6, host.c_str(), &ipv6) == 1) return {Bytes(ipv6), port};
  Fail("not an IP address: " + host);
}

Address Address::From(const void* socket_address) {
  sockaddr_in ipv4;
  std::memcpy(&ipv4, socket_address, sizeof ipv4);
  if (ipv4.sin_family == AF_INET) return {Bytes(ipv4.sin_addr), ntohs(ipv4.sin_port)};
  sockaddr_in6 ipv6;
  std::memcpy(&ipv6, socket_address, sizeof ipv6);
  return {Bytes(ipv6.sin6_addr), ntohs(ipv6.sin6_port)};
}

sockaddr_storage Address::ToSocketAddress() const {
  sockaddr_storage storage{};
  if (is_ipv6()) {
    sockaddr_in6 ipv6{AF_INET6, htons(port), 0, {}, 0};
    std::memcpy(&ipv6.sin6_addr, host.data(), sizeof ipv6.sin6_addr);
    std::memcpy(&storage, &ipv6, sizeof ipv6);
  } else {
    sockaddr_in ipv4{AF_INET, htons(port), {}, {}};
    std::memcpy(&ipv4.sin_addr, host.data(), sizeof ipv4.sin_addr);
    std::memcpy(&storage, &ipv4, sizeof ipv4);
  }
  return storage;
}

std::vector<char> Pack(std::span<const Address> addresses) {
  std::vector<char> packed;
  for (const Address& address : addresses) {
    const std::string bytes = Bytes(address.ToSocketAddress());
    packed.insert(packed.end(), bytes.begin(), bytes.begin() + address.length());
  }
  return packed;
}

}  // namespace hitless::peer
