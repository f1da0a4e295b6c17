#include "host/authenticator.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/assert.h"

namespace hitless::host {

Authenticator::Authenticator(const Key& key) : context_(nullptr, EVP_MAC_CTX_free) {
  EVP_MAC* hmac = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  HITLESS_ASSERT(hmac);
  context_.reset(EVP_MAC_CTX_new(hmac));
  EVP_MAC_free(hmac);
  char digest[] = "SHA256";
  const OSSL_PARAM parameters[] = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest, 0),
                                   OSSL_PARAM_construct_end()};
  HITLESS_ASSERT(context_ && EVP_MAC_init(context_.get(), key.bytes.data(), key.bytes.size(), parameters));
}

Authenticator::Tag Authenticator::Sign(ByteView message) {
  std::array<uint8_t, 32> whole;
  size_t size = 0;
  HITLESS_ASSERT(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) &&
                 EVP_MAC_update(context_.get(), message.data(), message.size()) &&
                 EVP_MAC_final(context_.get(), whole.data(), &size, whole.size()));
  Tag tag;
  std::copy_n(whole.begin(), tag.size(), tag.begin());
  return tag;
}

bool Authenticator::Verify(ByteView message, ByteView tag) {
  const Tag expected = Sign(message);
  return tag.size() == expected.size() && CRYPTO_memcmp(tag.data(), expected.data(), expected.size()) == 0;
}

}  // namespace hitless::host
