#include "host/retained/archive_calls.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

namespace hitless::host {
namespace {

// A sealed text is a random nonce, the tag of AES-256-GCM, and the ciphertext.
constexpr size_t kSealNonceSize = 12, kSealTagSize = 16, kSealSize = kSealNonceSize + kSealTagSize;

enum class Sealing { kOpen = 0, kSeal = 1 };

bool CipherInPlace(Sealing sealing, const Key& key, ByteView question, Bytes& sealed) {
  if (sealed.size() < kSealSize) return false;
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const cipher = owner.get();
  const bool seals = sealing == Sealing::kSeal;
  uint8_t* const tag = sealed.data() + kSealNonceSize;
  const std::span text = std::span(sealed).subspan(kSealSize);
  int size = 0;
  return (!seals || RAND_bytes(sealed.data(), kSealNonceSize) == 1) &&
         EVP_CipherInit(cipher, EVP_aes_256_gcm(), key.Derive("retained reads").bytes.data(), sealed.data(),
                        static_cast<int>(sealing)) == 1 &&
         EVP_CipherUpdate(cipher, nullptr, &size, question.data(), static_cast<int>(question.size())) == 1 &&
         EVP_CipherUpdate(cipher, text.data(), &size, text.data(), static_cast<int>(text.size())) == 1 &&
         (seals || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kSealTagSize, tag) == 1) &&
         EVP_CipherFinal(cipher, text.data(), &size) == 1 &&
         (!seals || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kSealTagSize, tag) == 1);
}

std::string SealForArchive(const Key& key, std::string_view question, const auto& value) {
  Bytes sealed(kSealSize);
  Encoder{sealed}(value);
  return CipherInPlace(Sealing::kSeal, key, AsBytes(question), sealed) ? std::string(sealed.begin(), sealed.end()) : "";
}

bool OpenForArchive(const Key& key, std::string_view question, std::string_view text, auto& value) {
  Bytes sealed(text.begin(), text.end());
  if (!CipherInPlace(Sealing::kOpen, key, AsBytes(question), sealed)) return false;
  Decoder decoder(ByteView(sealed).subspan(kSealSize));
  decoder(value);
  return decoder.ok();
}

}  // namespace

absl::StatusOr<ArchiveAnswer> AskArchive(const AdminClient& machine, const Key& key, const ArchiveQuestion& question) {
  const std::string sealed = SealForArchive(key, {}, question);
  const absl::StatusOr<std::string> reply =
      machine.Query(fmt::format("{}?question={}", kArchivePath, absl::WebSafeBase64Escape(sealed)));
  if (!reply.ok()) return reply.status();
  ArchiveAnswer answer;
  if (OpenForArchive(key, sealed, *reply, answer)) return answer;
  return absl::UnavailableError("the answer is not sealed with the pair's key");
}

AdminReply AnswerForArchive(const AdminRequest& request, std::span<const Key> accepted,
                            const std::function<ArchiveAnswer(const ArchiveQuestion&)>& answer) {
  std::string sealed;
  if (const auto given = request.parameters.find("question"); given != request.parameters.end())
    absl::WebSafeBase64Unescape(given->second, &sealed);
  for (const Key& key : accepted) {
    if (ArchiveQuestion question; OpenForArchive(key, {}, sealed, question))
      return {.body = SealForArchive(key, sealed, answer(question)), .content_type = "application/octet-stream"};
  }
  return AdminReply::Error(401, "the question is not sealed with the pair's key; check `key_file`");
}

}  // namespace hitless::host
