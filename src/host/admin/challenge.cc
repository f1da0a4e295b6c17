#include "host/admin/challenge.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include "host/authenticator.h"
#include "host/system/secure_random.h"

namespace hitless::host {
namespace {

// Whoever is told a challenge has at least the difference to use it.
constexpr Duration kReplacedAfter = 10s;
constexpr Duration kExpiresAfter = 15s;

}  // namespace

std::string SignCommand(const Key& pair_key, std::string_view challenge, std::string_view path, std::string_view body) {
  const std::string message = fmt::format("{}\n{}\n{}", challenge, path, body);
  return fmt::format("{:02x}", fmt::join(Authenticator(pair_key.Derive("admin")).Sign(AsBytes(message)), ""));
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
  const std::string expected = SignCommand(key_, challenge_, path, body);
  if (signature.size() != expected.size() || CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) != 0)
    return false;
  issued_ = kLongAgo;
  return true;
}

}  // namespace hitless::host
