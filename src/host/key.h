#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <filesystem>

#include "base/bytes.h"

namespace hitless::host {

// A shared secret.
struct Key {
  std::array<uint8_t, 32> bytes{};

  // The SHA-256 of the file's content, less trailing whitespace.
  static absl::StatusOr<Key> Read(const std::filesystem::path& file);

  // An independent key for each `purpose`, so that nothing made for one can be replayed in another.
  Key Derive(std::string_view purpose) const;

  friend bool operator==(const Key&, const Key&) = default;
};

}  // namespace hitless::host
