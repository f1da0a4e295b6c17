#include "host/admin/challenge.h"

#include <absl/strings/ascii.h>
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
constexpr size_t kMostChallenges = 8;
constexpr size_t kWordSize = 32;

std::string RandomWord() {
  SecureRandom random;
  return fmt::format("{:016x}{:016x}", random.Next(), random.Next());
}

bool BeginsWithWord(std::string_view text) {
  return text.size() >= kWordSize && std::ranges::all_of(text.substr(0, kWordSize), absl::ascii_isxdigit);
}

// A newline within a part would let the signature of one command pass for another's.
bool IsOneLine(std::string_view text) { return text.find('\n') == text.npos; }

std::string SignatureOf(const AdminKey& key, std::string_view challenge, std::string_view nonce, std::string_view path,
                        std::string_view body) {
  const std::string message = fmt::format("{}{}\n{}\n{}", challenge, nonce, path, body);
  return fmt::format("{:02x}", fmt::join(Authenticator(key.derived).Sign(AsBytes(message)), ""));
}

}  // namespace

std::string AddresseeName(const Config& config, const Machine& machine) { return config.pair + "/" + machine.name; }

std::optional<std::string> SignCommand(const AdminKey& key, std::string_view challenge, std::string_view path,
                                       std::string_view body, std::optional<std::string_view> addressee) {
  if (!BeginsWithWord(challenge) || !IsOneLine(challenge)) return std::nullopt;
  const std::string_view name = challenge.substr(kWordSize);
  if (name.empty() || (addressee && name != fmt::format(" {}", *addressee))) return std::nullopt;
  const std::string nonce = " " + RandomWord();
  return SignatureOf(key, challenge, nonce, path, body) + nonce;
}

void Challenger::SetKeys(std::vector<Key> accepted) {
  const std::lock_guard lock(mutex_);
  keys_ = std::move(accepted);
}

void Challenger::SetName(std::string addressee) {
  const std::lock_guard lock(mutex_);
  name_ = std::move(addressee);
}

std::string Challenger::Current(Instant now) {
  const std::lock_guard lock(mutex_);
  if (challenges_.empty() || now - challenges_.front().issued > kReplacedAfter) {
    challenges_.push_front({RandomWord() + " " + name_, now});
    if (challenges_.size() > kMostChallenges) challenges_.pop_back();
  }
  return challenges_.front().text;
}

std::optional<AdminKey> Challenger::Admit(Instant now, std::string_view header, std::string_view path,
                                          std::string_view body) {
  if (!BeginsWithWord(header) || !IsOneLine(body)) return std::nullopt;
  const std::string_view signature = header.substr(0, kWordSize), nonce = header.substr(kWordSize);
  if (nonce.size() != 1 + kWordSize || nonce.front() != ' ') return std::nullopt;
  const std::lock_guard lock(mutex_);
  for (Challenge& challenge : challenges_) {
    const auto signed_it = [&](const Key& key) {
      return CRYPTO_memcmp(signature.data(), SignatureOf(key, challenge.text, nonce, path, body).data(), kWordSize) ==
             0;
    };
    const auto key = std::ranges::find_if(keys_, signed_it);
    if (now - challenge.issued > kExpiresAfter || key == keys_.end()) continue;
    return challenge.used.emplace(signature).second ? std::optional<AdminKey>(*key) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace hitless::host
