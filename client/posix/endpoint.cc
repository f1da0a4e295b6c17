#include "posix/endpoint.h"

#include <netdb.h>
#include <sys/un.h>

#include <cstring>

#include "core/link.h"

namespace hitless::client {
namespace {

constexpr char kDefaultPort[] = "7411";

std::pair<std::string, std::string> SplitHostAndPort(const std::string& text) {
  if (const size_t bracket = text.find(']'); text.starts_with('[') && bracket != std::string::npos) {
    const bool has_port = text.compare(bracket, 2, "]:") == 0;
    return {text.substr(1, bracket - 1), has_port ? text.substr(bracket + 2) : kDefaultPort};
  }
  const size_t colon = text.find(':');
  if (colon == std::string::npos || colon != text.rfind(':')) return {text, kDefaultPort};
  return {text.substr(0, colon), text.substr(colon + 1)};
}

}  // namespace

std::optional<Endpoint> Endpoint::Resolve(const std::string& text, std::string& error) {
  Endpoint endpoint;
  if (IsLocal(text)) {
    sockaddr_un address{.sun_family = AF_UNIX};
    if (text.size() >= sizeof address.sun_path) {
      error = "the path " + text + " is too long for a Unix socket";
      return std::nullopt;
    }
    text.copy(address.sun_path, text.size());
    std::memcpy(&endpoint.address, &address, endpoint.address_size = sizeof address);
    return endpoint;
  }

  const auto [host, port] = SplitHostAndPort(text);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int failure = getaddrinfo(host.c_str(), port.c_str(), &hints, &found)) {
    error = "cannot use " + text + " as an endpoint: " + gai_strerror(failure);
    return std::nullopt;
  }
  std::memcpy(&endpoint.address, found->ai_addr, endpoint.address_size = found->ai_addrlen);
  freeaddrinfo(found);
  endpoint.host = host;
  return endpoint;
}

}  // namespace hitless::client
