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

constexpr std::array kReasonNames{"in_doubt",   "suspect", "unread",   "state_lost", "unsent",
                                  "unanswered", "skipped", "retained", "no_receipt"};

using Line = nlohmann::json;

// The fields that both kinds of export have. The library would cut a number that is too large down to size.
absl::StatusOr<Item> Completed(Item item, const Line& line, std::string_view payload) {
  for (const std::string_view field : {"peer_port", "local_port", "stream", "payload_protocol"}) {
    const uint32_t most = field == "payload_protocol" ? UINT32_MAX : UINT16_MAX;
    if (!line.at(field).is_number_unsigned() || line.at(field) > most)
      return absl::InvalidArgumentError(fmt::format("its {} is not a number from 0 to {}", field, most));
  }
  item.name = line.at("name");
  item.peer_port = line.at("peer_port");
  item.local_port = line.at("local_port");
  item.stream = line.at("stream");
  item.payload_protocol = line.at("payload_protocol");
  item.unordered = line.at("unordered");
  item.payload.assign(payload.begin(), payload.end());
  if (item.IsSound() && !item.name.empty()) return item;
  return absl::InvalidArgumentError("its name, address or payload is too long, or empty");
}

absl::StatusOr<Item::Reason> ReasonNamed(const std::string& name) {
  const auto reason = std::ranges::find(kReasonNames, name == "deadly" ? "suspect" : name);  // as 2.0.1 exported it
  if (reason == kReasonNames.end()) return absl::InvalidArgumentError("its reason is unknown");
  return static_cast<Item::Reason>(reason - kReasonNames.begin());
}

absl::StatusOr<Item> SetAsideItemOn(const Line& line) {
  const absl::StatusOr<Item::Reason> reason = ReasonNamed(line.at("reason"));
  if (!reason.ok()) return reason.status();
  const auto hex = line.at("payload").get<std::string>();
  if (hex.size() % 2 != 0 || !std::ranges::all_of(hex, absl::ascii_isxdigit))
    return absl::InvalidArgumentError("its payload is not a whole number of bytes in hexadecimal");
  return Completed({.reason = *reason, .time = line.at("time"), .peer_address = line.at("peer_address")}, line,
                   absl::HexStringToBytes(hex));
}

absl::StatusOr<Item> SpooledItemOn(const Line& line) {
  std::string payload;
  if (!absl::Base64Unescape(line.at("payload").get<std::string>(), &payload))
    return absl::InvalidArgumentError("its payload is not in base64");
  const auto reason = ReasonNamed(line.value("reason", line.at("type") == "send" ? "unsent" : "state_lost"));
  if (!reason.ok()) return reason.status();
  return Completed(
      {.reason = *reason, .peer_address = line.at("peer").is_null() ? "" : line.at("peer").get<std::string>()}, line,
      payload);
}

// Takes the lines of any number of exports. The operator may have picked some lines of one, but if it has all of them
// up to some point and none after that, it was cut off.
class Importer {
 public:
  absl::Status Take(std::string_view text) try {
    const Line line = Line::parse(text);
    const std::string type = line.value("type", "");
    if (type == "spool") {
      Begin(line.at("messages").get<uint64_t>() + line.at("sends").get<uint64_t>());
      if (!line.value("checkpoint", "").empty()) ++passed_over;
    } else if (type == "window") {
      return absl::OkStatus();
    } else if (type == "checkpoint" || type == "entry" || type == "fragment") {
      ++passed_over;
    } else {
      absl::StatusOr<Item> item = type == "message" || type == "send" ? SpooledItemOn(line) : SetAsideItemOn(line);
      if (!item.ok()) return item.status();
      items.push_back(*std::move(item));
      if (line.value("line", uint64_t{0}) == 1) Begin(line.at("lines"));
      ++reached_.line;
      if (line.value("line", reached_.line) != reached_.line) reached_ = {};
      if (reached_.lines > 0) reached_.lines = std::max(reached_.lines, line.value("lines", uint64_t{0}));
    }
    return absl::OkStatus();
  } catch (const Line::exception& error) {
    return absl::InvalidArgumentError(error.what());
  }

  std::optional<Place> cut_off_at() const { return reached_.line < reached_.lines ? reached_ : earlier_cut_; }

  std::vector<Item> items;
  size_t passed_over = 0;

 private:
  void Begin(uint64_t messages) {
    earlier_cut_ = cut_off_at();
    reached_ = {0, messages};
  }

  Place reached_;
  std::optional<Place> earlier_cut_;
};

}  // namespace

const char* NameOf(Item::Reason reason) {
  return static_cast<size_t>(reason) < kReasonNames.size() ? kReasonNames[static_cast<size_t>(reason)] : "unknown";
}

std::string Export(const Item& item, std::optional<Place> place) {
  const std::string payload(item.payload.begin(), item.payload.end());
  nlohmann::ordered_json line{{"name", item.name},           {"reason", NameOf(item.reason)},
                              {"time", item.time},           {"peer_address", item.peer_address},
                              {"peer_port", item.peer_port}, {"local_port", item.local_port},
                              {"stream", item.stream},       {"payload_protocol", item.payload_protocol},
                              {"unordered", item.unordered}, {"payload", absl::BytesToHexString(payload)}};
  if (place) line.update({{"line", place->line}, {"lines", place->lines}});
  return line.dump(-1, ' ', false, Line::error_handler_t::replace);
}

absl::StatusOr<std::vector<Item>> Import(std::istream& lines, size_t* passed_over) {
  Importer importer;
  size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    if (const absl::Status taken = importer.Take(line); !taken.ok()) {
      const bool is_wide = number == 1 && line.find('\0') != std::string::npos;
      return absl::InvalidArgumentError(
          fmt::format("Line {} is no exported message: {}", number,
                      is_wide ? "it has zero bytes; if it is UTF-16, save it as UTF-8" : std::string(taken.message())));
    }
  }
  if (const std::optional<Place> cut = importer.cut_off_at()) {
    return absl::InvalidArgumentError(
        fmt::format("An export is cut off after {} of its {} messages. If that is meant, remove the field \"line\" of "
                    "its first line, or the whole first line of a spool's.",
                    cut->line, cut->lines));
  }
  if (importer.items.empty()) return absl::InvalidArgumentError("The input has no message. Has the export failed?");
  if (passed_over) *passed_over = importer.passed_over;
  return std::move(importer.items);
}

}  // namespace hitless::aside
