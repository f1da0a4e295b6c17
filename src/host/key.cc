#include "host/key.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "base/assert.h"
#include "base/secret_text.h"

namespace hitless::host {
namespace {

constexpr size_t kMinSecretSize = 16;

// The line that names the pair is public, and so does not count.
size_t SizeOfSecret(std::string_view content) {
  while (!PairNamedIn(content).empty()) content.remove_prefix(std::min(content.find('\n'), content.size() - 1) + 1);
  return content.size();
}

}  // namespace

absl::StatusOr<std::string> ReadSecret(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  if (!in) return absl::InvalidArgumentError(std::strerror(errno));
  std::ostringstream content;
  content << in.rdbuf();
  std::optional<std::string> secret = SecretIn(content.str());
  if (!secret) return absl::InvalidArgumentError(kWhyNoSecret);
  return *std::move(secret);
}

absl::StatusOr<std::string> ReadPassword(const std::filesystem::path& file) {
  const absl::StatusOr<std::string> secret = ReadSecret(file);
  if (secret.ok() && !secret->empty()) return secret->substr(0, secret->find_first_of("\r\n"));
  const std::string why(secret.ok() ? "it is empty" : secret.status().message());
  return absl::InvalidArgumentError(fmt::format("cannot use {} as a password: {}", file.string(), why));
}

absl::StatusOr<Key> Key::Read(const std::filesystem::path& file, std::string* secret) {
  const auto failure = [&](std::string_view why) {
    return absl::InvalidArgumentError(fmt::format("cannot use {} as a key: {}", file.string(), why));
  };
  constexpr char kAdvice[] = "make one with `openssl rand -hex 32`";
  const absl::StatusOr<std::string> read = ReadSecret(file);
  if (!read.ok()) {
    std::error_code ignored;
    const std::string why(read.status().message());
    return failure(std::filesystem::exists(file, ignored) ? why : why + "; " + kAdvice);
  }
  if (SizeOfSecret(*read) < kMinSecretSize) {
    return failure(fmt::format("its secret is shorter than {} bytes; {}", kMinSecretSize, kAdvice));
  }
  if (secret) *secret = *read;
  Key key;
  SHA256(AsBytes(*read).data(), read->size(), key.bytes.data());
  return key;
}

std::string Key::Name() const {
  decltype(bytes) digest;
  SHA256(bytes.data(), bytes.size(), digest.data());
  return KeyName(digest);
}

Key Key::Derive(std::string_view purpose) const {
  Key derived;
  HITLESS_ASSERT(HMAC(EVP_sha256(), bytes.data(), static_cast<int>(bytes.size()), AsBytes(purpose).data(),
                      purpose.size(), derived.bytes.data(), nullptr));
  return derived;
}

}  // namespace hitless::host
