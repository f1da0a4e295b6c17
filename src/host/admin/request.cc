#include "host/admin/request.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "host/admin/challenge.h"

namespace hitless::host {
namespace {

constexpr size_t kLongestKeptLine = 1024;
constexpr std::string_view kEndOfHead = "\r\n\r\n";

ScreenedRequest Refusal(std::string why) { return {ScreenedRequest::State::kRefused, std::move(why)}; }

bool IsPlainLine(std::string_view line) {
  return line.size() <= kLongestKeptLine && std::all_of(line.begin(), line.end(), absl::ascii_isprint);
}

}  // namespace

ScreenedRequest ScreenedRequest::Of(std::string_view received) {
  const size_t head_size = received.find(kEndOfHead);
  if (head_size == received.npos)
    return received.size() < kMaxRequestSize ? ScreenedRequest{} : Refusal("the request is too long");

  const std::vector<std::string> lines = absl::StrSplit(std::string(received.substr(0, head_size)), "\r\n");
  std::string signature;
  size_t body_size = 0;
  for (const std::string& line : std::span(lines).subspan(1)) {
    const std::pair<std::string, std::string> header = absl::StrSplit(line, absl::MaxSplits(':', 1));
    const auto is = [&](const char* name) { return absl::EqualsIgnoreCase(header.first, name); };
    if (is("Range") || is("Content-Encoding") || is("Transfer-Encoding"))
      return Refusal(header.first + " is not supported");
    if (is("Content-Length") && !absl::SimpleAtoi(header.second, &body_size))
      return Refusal("Content-Length is no number");
    if (is(kSignatureHeader)) signature = header.second;
  }
  if (!IsPlainLine(lines.front()) || !IsPlainLine(signature)) return Refusal("a line is too long, or not plain text");

  const size_t body_at = head_size + kEndOfHead.size();
  if (body_size > kMaxRequestSize - std::min(body_at, kMaxRequestSize)) return Refusal("the request is too long");
  if (received.size() < body_at + body_size) return {};
  return {State::kWhole, fmt::format("{}\r\n{}:{}\r\nContent-Length: {}{}{}", lines.front(), kSignatureHeader,
                                     signature, body_size, kEndOfHead, received.substr(body_at, body_size))};
}

}  // namespace hitless::host
