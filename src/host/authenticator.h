#pragma once

#include <openssl/types.h>

#include <memory>

#include "host/key.h"

namespace hitless::host {

// HMAC-SHA-256, cut to 128 bits (RFC 4868). For one thread.
class Authenticator {
 public:
  using Tag = std::array<uint8_t, 16>;

  explicit Authenticator(const Key& key);

  Tag Sign(ByteView message);
  bool Verify(ByteView message, ByteView tag);

 private:
  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context_;
};

}  // namespace hitless::host
