#include "host/admin/seal.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <memory>

namespace hitless::host {
namespace {

constexpr size_t kSealNonceSize = 12, kSealTagSize = 16, kSealSize = kSealNonceSize + kSealTagSize;

enum class Sealing { kOpen = 0, kSeal = 1 };

bool CipherInPlace(Sealing sealing, const Key& key, ByteView question, std::string& bytes) {
  if (bytes.size() < kSealSize) return false;
  const std::span sealed(reinterpret_cast<uint8_t*>(bytes.data()), bytes.size());
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const cipher = owner.get();
  const bool seals = sealing == Sealing::kSeal;
  uint8_t* const tag = sealed.data() + kSealNonceSize;
  const std::span text = sealed.subspan(kSealSize);
  int size = 0;
  return (!seals || RAND_bytes(sealed.data(), kSealNonceSize) == 1) &&
         EVP_CipherInit(cipher, EVP_aes_256_gcm(), key.bytes.data(), sealed.data(), static_cast<int>(sealing)) == 1 &&
         EVP_CipherUpdate(cipher, nullptr, &size, question.data(), static_cast<int>(question.size())) == 1 &&
         EVP_CipherUpdate(cipher, text.data(), &size, text.data(), static_cast<int>(text.size())) == 1 &&
         (seals || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kSealTagSize, tag) == 1) &&
         EVP_CipherFinal(cipher, text.data(), &size) == 1 &&
         (!seals || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kSealTagSize, tag) == 1);
}

}  // namespace

std::string Seal(const Key& key, std::string_view question, std::string_view text) {
  std::string sealed = std::string(kSealSize, 0).append(text);
  return CipherInPlace(Sealing::kSeal, key, AsBytes(question), sealed) ? sealed : "";
}

std::optional<std::string> Unseal(const Key& key, std::string_view question, std::string_view sealed) {
  std::string text(sealed);
  if (!CipherInPlace(Sealing::kOpen, key, AsBytes(question), text)) return std::nullopt;
  return text.erase(0, kSealSize);
}

}  // namespace hitless::host
