#pragma once

#include <sys/socket.h>

#include <optional>
#include <span>
#include <string>

namespace hitless::client {

struct Endpoint {
  // From the path of a Unix socket, HOST, HOST:PORT or [IPV6]:PORT. A name is looked up now, and only now.
  // The flags are getaddrinfo's.
  static std::optional<Endpoint> Resolve(const std::string& text, std::string& error, int flags = 0);

  bool local() const { return address.ss_family == AF_UNIX; }
  // Whether it is one of a pair's addresses. A socket never is: another pair may have the same path.
  bool IsAmong(std::span<const std::string> listed) const;

  sockaddr_storage address{};
  socklen_t address_size = 0;
  std::string host;  // which the gateway's certificate must name
};

}  // namespace hitless::client
