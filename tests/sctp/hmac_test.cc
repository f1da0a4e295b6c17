#include "sctp/packets/hmac.h"

#include <openssl/hmac.h>

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

TEST(Hmac, AgreesWithOpenSslForKeysAroundTheBlockSize) {
  const ByteView text = AsBytes("what do ya want for nothing?");
  for (const HmacAlgorithm algorithm : {HmacAlgorithm::kSha1, HmacAlgorithm::kSha256}) {
    for (const size_t size : {1, 63, 64, 65, 200}) {
      Bytes key(size);
      std::iota(key.begin(), key.end(), 1);
      Digest expected(DigestSize(algorithm));
      HMAC(algorithm == HmacAlgorithm::kSha1 ? EVP_sha1() : EVP_sha256(), key.data(), static_cast<int>(size),
           text.data(), text.size(), expected.data(), nullptr);
      EXPECT_EQ(Hmac(algorithm, key, {text.first(5), text.subspan(5)}), expected);
    }
  }
}

}  // namespace
}  // namespace hitless::sctp::testing
