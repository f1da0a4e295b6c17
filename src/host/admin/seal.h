#pragma once

#include <optional>
#include <string>

#include "host/key.h"

// The admin port is in clear, so whatever carries messages over it is sealed. A sealed text is a random nonce, the tag
// of AES-256-GCM, and the ciphertext. An answer is bound to its `question`, and so cannot be replayed.
namespace hitless::host {

std::string Seal(const Key& key, std::string_view question, std::string_view text);  // empty if that fails
std::optional<std::string> Unseal(const Key& key, std::string_view question, std::string_view sealed);

}  // namespace hitless::host
