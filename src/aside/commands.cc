#include "aside/commands.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>

#include <iostream>
#include <set>

namespace hitless::aside {
namespace {

absl::Status ForEachNamed(const Store& store, const std::vector<std::string>& names,
                          const std::function<void(const Item&)>& take) {
  const std::set<std::string> wanted(names.begin(), names.end());
  if (std::set<std::string> missing = wanted; !missing.empty()) {
    const absl::Status status = store.ForEach(std::nullopt, [&](const Item& item) { missing.erase(item.name); });
    if (!status.ok()) return status;
    if (!missing.empty()) return absl::NotFoundError(fmt::format("No message named {} is set aside", *missing.begin()));
  }
  return store.ForEach(std::nullopt, [&](const Item& item) {
    if (wanted.empty() || wanted.contains(item.name)) take(item);
  });
}

absl::Status ChangeNamed(const Store& store, const std::vector<std::string>& names, const char* done, std::ostream& out,
                         const auto& change) {
  std::vector<std::string> chosen;
  const absl::Status status = ForEachNamed(store, names, [&](const Item& item) { chosen.push_back(item.name); });
  if (!status.ok()) return status;
  const absl::StatusOr<size_t> count = change(chosen);
  if (count.ok()) out << *count << (*count == 1 ? " message " : " messages ") << done << ".\n";
  return count.status();
}

}  // namespace

absl::Status List(const Store& store, const std::vector<std::string>& names, std::ostream& out) {
  static constexpr char kRow[] = "{:<20}  {:<10}  {:<7}  {:<21}  {:>5}  {:>6}  {:>7}  {}\n";
  size_t count = 0;
  const absl::Status status = ForEachNamed(store, names, [&](const Item& item) {
    if (count++ == 0)
      out << fmt::format(kRow, "SET ASIDE", "REASON", "STATE", "PEER", "PORT", "STREAM", "BYTES", "NAME");
    out << fmt::format(kRow, fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<time_t>(item.time))), NameOf(item.reason),
                       NameOf(item.state), fmt::format("{} {}", item.peer_address, item.peer_port), item.local_port,
                       item.stream, item.payload.size(), item.name);
  });
  if (status.ok() && count == 0) out << "No message is set aside.\n";
  return status;
}

absl::Status Export(const Store& store, const std::vector<std::string>& names, std::ostream& out) {
  const absl::Status status = ForEachNamed(store, names, [&](const Item& item) { out << Export(item) << '\n'; });
  return status.ok() && !out.flush() ? absl::DataLossError("Cannot write the export") : status;
}

absl::Status Import(Store& store, std::istream& in, std::ostream& out) {
  std::vector<Item> items;
  size_t number = 0;
  for (std::string line; std::getline(in, line);) {
    ++number;
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    absl::StatusOr<Item> item = Import(line);
    if (!item.ok()) {
      return absl::InvalidArgumentError(
          fmt::format("Line {} is no exported message: {}", number, std::string(item.status().message())));
    }
    items.push_back(*std::move(item));
  }
  const absl::Status status = store.Add(items);
  if (status.ok()) out << items.size() << (items.size() == 1 ? " message" : " messages") << " imported.\n";
  return status;
}

absl::Status Feed(Store& store, const std::vector<std::string>& names, std::ostream& out) {
  return ChangeNamed(store, names, "to be fed back, by the owner if it runs on this machine", out,
                     [&](const auto& chosen) { return store.SetState(chosen, Item::State::kToFeed); });
}

absl::Status Drop(Store& store, const std::vector<std::string>& names, std::ostream& out) {
  return ChangeNamed(store, names, "dropped", out, [&](const auto& chosen) { return store.Remove(chosen); });
}

}  // namespace hitless::aside
