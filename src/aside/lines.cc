#include "aside/lines.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>
#include <istream>
#include <nlohmann/json.hpp>

#include "sctp/types/config.h"

namespace hitless::aside {
namespace {

constexpr std::array kReasonNames{"in_doubt", "deadly", "unread", "state_lost", "unsent", "unanswered", "skipped"};

absl::StatusOr<Item> ItemOn(std::string_view line) try {
  const auto json = nlohmann::json::parse(line);
  const auto reason = std::ranges::find(kReasonNames, json.at("reason").get<std::string>());
  if (reason == kReasonNames.end()) return absl::InvalidArgumentError("its reason is unknown");
  const auto hex = json.at("payload").get<std::string>();
  if (hex.empty() || hex.size() % 2 != 0 || hex.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    return absl::InvalidArgumentError("its payload is not a whole number of bytes in hexadecimal");
  }
  for (const char* const field : {"peer_port", "local_port", "stream"}) {
    if (json.at(field) < 0 || json.at(field) > UINT16_MAX) {
      return absl::InvalidArgumentError(fmt::format("its {} is not a number from 0 to 65535", field));
    }
  }
  if (hex.size() / 2 > sctp::kMaxMessageSize) return absl::InvalidArgumentError("its payload is too long");
  const std::string payload = absl::HexStringToBytes(hex);
  return Item{.name = json.at("name"),
              .reason = static_cast<Item::Reason>(reason - kReasonNames.begin()),
              .time = json.at("time"),
              .peer_address = json.at("peer_address"),
              .peer_port = json.at("peer_port"),
              .local_port = json.at("local_port"),
              .stream = json.at("stream"),
              .payload_protocol = json.at("payload_protocol"),
              .unordered = json.at("unordered"),
              .payload = {payload.begin(), payload.end()}};
} catch (const nlohmann::json::exception& error) {
  return absl::InvalidArgumentError(error.what());
}

}  // namespace

const char* NameOf(Item::Reason reason) {
  return static_cast<size_t>(reason) < kReasonNames.size() ? kReasonNames[static_cast<size_t>(reason)] : "unknown";
}

std::string Export(const Item& item) {
  const std::string payload(item.payload.begin(), item.payload.end());
  return nlohmann::ordered_json{{"name", item.name},           {"reason", NameOf(item.reason)},
                                {"time", item.time},           {"peer_address", item.peer_address},
                                {"peer_port", item.peer_port}, {"local_port", item.local_port},
                                {"stream", item.stream},       {"payload_protocol", item.payload_protocol},
                                {"unordered", item.unordered}, {"payload", absl::BytesToHexString(payload)}}
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

absl::StatusOr<std::vector<Item>> Import(std::istream& lines) {
  std::vector<Item> items;
  size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    absl::StatusOr<Item> item = ItemOn(line);
    if (!item.ok()) {
      return absl::InvalidArgumentError(
          fmt::format("Line {} is no exported message: {}", number, std::string(item.status().message())));
    }
    items.push_back(*std::move(item));
  }
  return items;
}

}  // namespace hitless::aside
