#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

// A key or a password is the same however an editor has saved its file. The gateway and the library both read it so.
namespace hitless {

inline constexpr char kWhyNoSecret[] = "it was saved as UTF-16; save it as plain text or UTF-8";

// What counts of a file's content. That is never a byte order mark, or whitespace at the end. If the rest is ASCII
// text, it is the lines that are not blank, without their own outer whitespace, and joined by line feeds. Returns
// nothing for UTF-16.
std::optional<std::string> SecretIn(std::string_view content);

// The key file of an application may begin with the line `pair NAME`. Empty if it does not.
std::string PairNamedIn(std::string_view secret);

// What the library gives as TLS's server name, so that a gateway with two keys for it knows which to try. `digest` is
// the SHA-256 of the pre-shared key.
std::string KeyName(ByteView digest);

}  // namespace hitless
