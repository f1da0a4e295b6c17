#include "host/system/socket.h"

#include <fmt/format.h>

#include <cstring>

#include "host/system/errors.h"

namespace hitless::host {

SocketAddress::SocketAddress(const IpAddress& address, uint16_t port) {
  if (address.family() == Family::kIpv4) {
    v4_ = {.sin_family = AF_INET, .sin_port = htons(port)};
    std::memcpy(&v4_.sin_addr, address.bytes().data(), sizeof v4_.sin_addr);
  } else {
    v6_ = {.sin6_family = AF_INET6, .sin6_port = htons(port)};
    std::memcpy(&v6_.sin6_addr, address.bytes().data(), sizeof v6_.sin6_addr);
  }
}

IpAddress SocketAddress::address() const {
  return *IpAddress::FromBytes(family() == AF_INET
                                   ? ByteView(reinterpret_cast<const uint8_t*>(&v4_.sin_addr), sizeof v4_.sin_addr)
                                   : ByteView(v6_.sin6_addr.s6_addr));
}

std::string SocketAddress::ToString() const {
  const std::string host = address().ToString();
  return family() == AF_INET ? fmt::format("{}:{}", host, port()) : fmt::format("[{}]:{}", host, port());
}

bool SetOption(int socket, int level, int option, int value) {
  return setsockopt(socket, level, option, &value, sizeof value) == 0;
}

bool AttachFilter(int socket, std::vector<sock_filter> code, int option) {
  const sock_fprog program = {static_cast<uint16_t>(code.size()), code.data()};
  return setsockopt(socket, SOL_SOCKET, option, &program, sizeof program) == 0;
}

void ClearError(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
}

void SetDscp(int socket, uint8_t dscp) {
  if (!SetOption(socket, IPPROTO_IPV6, IPV6_TCLASS, dscp << 2)) SetOption(socket, IPPROTO_IP, IP_TOS, dscp << 2);
}

absl::StatusOr<FileDescriptor> BindSocket(const SocketAddress& local, int type, int protocol, bool share_port,
                                          int vrf) {
  const std::string name = local.ToString();
  FileDescriptor bound(socket(local.family(), type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
  if (!bound.valid()) return SystemError("open a socket for " + name);
  if (local.family() == AF_INET) {
    SetOption(bound.get(), IPPROTO_IP, IP_FREEBIND, 1);
  } else {
    SetOption(bound.get(), IPPROTO_IPV6, IPV6_FREEBIND, 1);
  }
  // A restarted process must not wait for its predecessor's connections to time out.
  if (type == SOCK_STREAM) SetOption(bound.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (share_port) SetOption(bound.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  if (vrf != 0 && !SetOption(bound.get(), SOL_SOCKET, SO_BINDTOIFINDEX, vrf))
    return SystemError("join the VRF of " + name);
  if (bind(bound.get(), local.raw(), local.size()) != 0) return SystemError("bind to " + name);
  return bound;
}

}  // namespace hitless::host
