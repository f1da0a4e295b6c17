#include "base/secret_text.h"

#include <fmt/format.h>

#include <algorithm>

namespace hitless {
namespace {

constexpr std::string_view kWhitespace = " \t\n\v\f\r";

std::string_view Trimmed(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(kWhitespace) + 1);
  return text.substr(std::min(text.find_first_not_of(kWhitespace), text.size()));
}

bool IsAsciiText(char each) { return (each >= ' ' && each <= '~') || kWhitespace.find(each) != std::string_view::npos; }

}  // namespace

std::optional<std::string> SecretIn(std::string_view content) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  const auto count = [&](auto is_meant) { return static_cast<size_t>(std::ranges::count_if(content, is_meant)); };
  const size_t zeros = count([](char each) { return each == 0; });
  if (3 * zeros > content.size() && zeros + count(IsAsciiText) + 4 >= content.size()) return std::nullopt;
  if (content.starts_with(kByteOrderMark)) content.remove_prefix(kByteOrderMark.size());
  if (!std::ranges::all_of(content, IsAsciiText)) {
    return std::string(content.substr(0, content.find_last_not_of(kWhitespace) + 1));
  }
  std::string secret;
  while (!(content = Trimmed(content)).empty()) {
    const std::string_view line = content.substr(0, content.find_first_of("\r\n"));
    secret.append(secret.empty() ? "" : "\n").append(Trimmed(line));
    content.remove_prefix(line.size());
  }
  return secret;
}

std::string PairNamedIn(std::string_view secret) {
  constexpr std::string_view kPrefix = "pair ";
  const std::string_view line = secret.substr(0, secret.find('\n'));
  return line.starts_with(kPrefix) ? std::string(Trimmed(line.substr(kPrefix.size()))) : "";
}

std::string KeyName(ByteView digest) { return fmt::format("key-{:02x}", fmt::join(digest.first(8), "")); }

}  // namespace hitless
