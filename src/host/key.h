#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <filesystem>

#include "base/bytes.h"

namespace hitless::host {

// What counts of a key's or a password's file: see SecretIn(). The error is only the reason.
absl::StatusOr<std::string> ReadSecret(const std::filesystem::path& file);
// The first line of that, which must not be empty.
absl::StatusOr<std::string> ReadPassword(const std::filesystem::path& file);

// A shared secret.
struct Key {
  std::array<uint8_t, 32> bytes{};

  // The SHA-256 of ReadSecret(), which may be looked at through `secret`.
  static absl::StatusOr<Key> Read(const std::filesystem::path& file, std::string* secret = nullptr);

  // By which an application says which of its keys it is using.
  std::string Name() const;

  // An independent key for each `purpose`, so that nothing made for one can be replayed in another.
  Key Derive(std::string_view purpose) const;

  friend bool operator==(const Key&, const Key&) = default;
};

}  // namespace hitless::host
