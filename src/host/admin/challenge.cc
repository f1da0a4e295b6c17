#include "host/admin/challenge.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "host/authenticator.h"
#include "host/system/secure_random.h"

namespace hitless::host {
namespace {

// Whoever is told a challenge has at least the difference to use it.
constexpr Duration kReplacedAfter = 10s;
constexpr Duration kExpiresAfter = kReplacedAfter + 5s;

}  // namespace

std::string SignCommand(const Key& pair_key, std::string_view challenge, std::string_view path, std::string_view body) {
  const std::string message = fmt::format("{}\n{}\n{}", challenge, path, body);
  return fmt::format("{:02x}", fmt::join(Authenticator(pair_key.Derive("admin")).Sign(AsBytes(message)), ""));
}

void Challenger::SetKeys(std::vector<Key> accepted) {
  const std::lock_guard lock(mutex_);
  keys_ = std::move(accepted);
}

std::string Challenger::Current(Instant now) {
  const std::lock_guard lock(mutex_);
  if (now - issued_ > kReplacedAfter) {
    SecureRandom random;
    challenge_ = fmt::format("{:016x}{:016x}", random.Next(), random.Next());
    issued_ = now;
  }
  return challenge_;
}

bool Challenger::Admit(Instant now, std::string_view signature, std::string_view path, std::string_view body) {
  const std::lock_guard lock(mutex_);
  if (now - issued_ > kExpiresAfter) return false;
  const auto signed_it = [&](const Key& key) {
    const std::string expected = SignCommand(key, challenge_, path, body);
    return signature.size() == expected.size() &&
           CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0;
  };
  if (std::none_of(keys_.begin(), keys_.end(), signed_it)) return false;
  issued_ = kLongAgo;
  return true;
}

}  // namespace hitless::host
