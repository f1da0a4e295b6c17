#include "host/key.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "base/assert.h"

namespace hitless::host {
namespace {

constexpr size_t kMinSecretSize = 16;

}  // namespace

absl::StatusOr<Key> Key::Read(const std::filesystem::path& file) {
  const auto failure = [&](std::string_view why) {
    return absl::InvalidArgumentError(
        fmt::format("cannot use {} as a key: {}; make one with `openssl rand -hex 32`", file.string(), why));
  };
  std::ifstream in(file, std::ios::binary);
  if (!in) return failure(std::strerror(errno));
  std::ostringstream content;
  content << in.rdbuf();
  std::string secret = content.str();
  secret.erase(secret.find_last_not_of(" \t\n\v\f\r") + 1);
  if (secret.size() < kMinSecretSize) return failure(fmt::format("it is shorter than {} bytes", kMinSecretSize));
  Key key;
  SHA256(AsBytes(secret).data(), secret.size(), key.bytes.data());
  return key;
}

Key Key::Derive(std::string_view purpose) const {
  Key derived;
  HITLESS_ASSERT(HMAC(EVP_sha256(), bytes.data(), static_cast<int>(bytes.size()), AsBytes(purpose).data(),
                      purpose.size(), derived.bytes.data(), nullptr));
  return derived;
}

}  // namespace hitless::host
