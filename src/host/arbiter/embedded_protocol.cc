#include "host/arbiter/embedded_protocol.h"

#include <fmt/core.h>
#include <netdb.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/assert.h"

namespace hitless::host::arbiter {
namespace {

using Signature = std::array<uint8_t, 32>;

Signature Sign(ByteView message, ByteView key) {
  // The pair's key also serves its heartbeats and commands, and none of those may pass for a datagram of ours.
  Bytes text;
  Append(text, AsBytes("hitless arbiter 1"));
  Append(text, message);
  Signature signature;
  HITLESS_ASSERT(HMAC(EVP_sha256(), key.data(), key.size(), text.data(), text.size(), signature.data(), nullptr));
  return signature;
}

}  // namespace

void AppendSignature(Bytes& datagram, ByteView key) { Append(datagram, Sign(datagram, key)); }

bool IsSignedWith(ByteView datagram, ByteView key) {
  if (key.empty() || datagram.size() < sizeof(Signature)) return false;
  const Signature expected = Sign(datagram.first(datagram.size() - sizeof(Signature)), key);
  return CRYPTO_memcmp(expected.data(), datagram.last(expected.size()).data(), expected.size()) == 0;
}

absl::StatusOr<SocketAddress> Resolve(const std::string& host_and_port) {
  const size_t colon = host_and_port.rfind(':');
  if (colon == std::string::npos) {
    return absl::InvalidArgumentError(fmt::format("write the arbiter's address \"{}\" as host:port", host_and_port));
  }
  std::string host = host_and_port.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints = {.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), host_and_port.c_str() + colon + 1, &hints, &found)) {
    return absl::InvalidArgumentError(
        fmt::format("cannot resolve the arbiter's address \"{}\": {}", host_and_port, gai_strerror(error)));
  }
  SocketAddress address;
  std::memcpy(address.raw(), found->ai_addr, found->ai_addrlen);
  freeaddrinfo(found);
  return address;
}

}  // namespace hitless::host::arbiter
