#include "sctp/packets/hmac.h"

// OpenSSL 3's own HMAC allocates on every use, which a flood of INITs must not make us do. Its older digests do not.
#define OPENSSL_API_COMPAT 10101
#include <openssl/crypto.h>
#include <openssl/sha.h>

namespace hitless::sctp {
namespace {

constexpr size_t kBlockSize = 64;  // of both digests

template <typename State, auto Begin, auto Update, auto Finish, size_t kSize>
Digest HashWith(ByteView first, std::initializer_list<ByteView> rest) {
  State state;
  Begin(&state);
  Update(&state, first.data(), first.size());
  for (const ByteView part : rest) Update(&state, part.data(), part.size());
  Digest digest(kSize);
  Finish(digest.data(), &state);
  return digest;
}

Digest Hash(HmacAlgorithm algorithm, ByteView first, std::initializer_list<ByteView> rest = {}) {
  return algorithm == HmacAlgorithm::kSha1
             ? HashWith<SHA_CTX, SHA1_Init, SHA1_Update, SHA1_Final, SHA_DIGEST_LENGTH>(first, rest)
             : HashWith<SHA256_CTX, SHA256_Init, SHA256_Update, SHA256_Final, SHA256_DIGEST_LENGTH>(first, rest);
}

std::array<uint8_t, kBlockSize> Masked(ByteView key, uint8_t mask) {
  std::array<uint8_t, kBlockSize> block;
  block.fill(mask);
  for (size_t i = 0; i < key.size(); ++i) block[i] ^= key[i];
  return block;
}

}  // namespace

Digest Hmac(HmacAlgorithm algorithm, ByteView key, std::initializer_list<ByteView> parts) {
  Digest hashed_key;
  if (key.size() > kBlockSize) {
    hashed_key = Hash(algorithm, key);
    key = hashed_key;
  }
  const Digest inner = Hash(algorithm, Masked(key, 0x36), parts);
  return Hash(algorithm, Masked(key, 0x5c), {inner});
}

bool DigestsMatch(ByteView a, ByteView b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace hitless::sctp
