#include "posix/endpoint.h"

#include <ifaddrs.h>
#include <netdb.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>
#include <filesystem>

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

bool IsSame(const Endpoint& one, const Endpoint& other) {
  if (!one.local() || !other.local()) return std::memcmp(&one.address, &other.address, sizeof one.address) == 0;
  const auto path_of = [](const Endpoint& endpoint) {
    const char* const given = reinterpret_cast<const sockaddr_un&>(endpoint.address).sun_path;
    std::error_code error;
    const std::filesystem::path path = std::filesystem::weakly_canonical(given, error);
    return error ? given : path;
  };
  return path_of(one) == path_of(other);
}

ByteView HostOf(const sockaddr* address) {
  const auto bytes = [](const auto& host) { return ByteView(reinterpret_cast<const uint8_t*>(&host), sizeof host); };
  if (!address) return {};
  if (address->sa_family == AF_INET) return bytes(reinterpret_cast<const sockaddr_in*>(address)->sin_addr);
  if (address->sa_family == AF_INET6) return bytes(reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr);
  return {};
}

bool IsOfThisMachine(const Endpoint& endpoint) {
  ifaddrs* all = nullptr;
  if (endpoint.local() || getifaddrs(&all) != 0) return false;
  const ByteView host = HostOf(reinterpret_cast<const sockaddr*>(&endpoint.address));
  bool found = false;
  for (const ifaddrs* each = all; each; each = each->ifa_next)
    found |= std::ranges::equal(HostOf(each->ifa_addr), host);
  freeifaddrs(all);
  return found;
}

}  // namespace

std::optional<Endpoint> Endpoint::Resolve(const std::string& text, std::string& error, int flags) {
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
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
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

bool Endpoint::IsAmong(std::span<const std::string> listed) const {
  std::vector<Endpoint> others;
  for (const std::string& text : listed) {
    std::string ignored;
    if (const std::optional<Endpoint> other = Resolve(text, ignored, AI_NUMERICHOST)) others.push_back(*other);
  }
  return std::ranges::any_of(others, [&](const Endpoint& other) { return IsSame(*this, other); }) &&
         (!local() || std::ranges::any_of(others, IsOfThisMachine));
}

}  // namespace hitless::client
