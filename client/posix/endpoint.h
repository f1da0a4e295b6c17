#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>

namespace hitless::client {

struct Endpoint {
  // From the path of a Unix socket, HOST, HOST:PORT or [IPV6]:PORT. A name is looked up now, and only now.
  static std::optional<Endpoint> Resolve(const std::string& text, std::string& error);

  bool local() const { return address.ss_family == AF_UNIX; }

  sockaddr_storage address{};
  socklen_t address_size = 0;
  std::string host;  // which the gateway's certificate must name
};

}  // namespace hitless::client
