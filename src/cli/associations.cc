#include <fmt/core.h>

#include <set>

#include "cli/selection.h"

namespace hitless::cli {
namespace {

std::vector<std::string> PathCells(const Json& path) {
  const double round_trip = path.at("rtt_ms");
  return {Text(path.at("local")), Text(path.at("address")), Text(path.at("state")) + (path.at("in_use") ? " *" : ""),
          round_trip > 0 ? fmt::format("{:.1f} ms", round_trip) : "-"};
}

// One row, and one more for each further path. A star marks the one that carries our DATA.
void AddRows(const Json& association, Table& table) {
  const auto cell = [&](const char* key) { return Text(association.at(key)); };
  const uint64_t inbound =
      association.at("unread_bytes").get<uint64_t>() + association.at("held_bytes").get<uint64_t>();
  std::vector<std::string> before = {cell("id"), IpAddress::Parse(cell("peer")) ? "-" : cell("peer"),
                                     cell("application"), cell("state"),
                                     fmt::format("{}-{}/{}", cell("local_port"), cell("peer_port"), cell("transport"))};
  std::vector<std::string> after = {SizeText(inbound),
                                    SizeText(association.at("queued_bytes")),
                                    cell("sends_to"),
                                    association.at("probed") ? "yes" : "no",
                                    association.at("exposed") ? "EXPOSED" : cell("failover_method"),
                                    TimeText(association.at("stall_ms").get<int64_t>() * 1ms)};
  for (const Json& path : association.at("paths")) {
    std::vector<std::string>& row = table.emplace_back(before);
    for (const auto& cells : {PathCells(path), after}) row.insert(row.end(), cells.begin(), cells.end());
    before.assign(before.size(), "");
    after.clear();
  }
}

void Print(const Json& associations) {
  Table table = {{"ID", "NAME", "APPLICATION", "STATE", "PORTS", "LOCAL", "PEER", "PATH", "RTT", "INBOUND", "OUTBOUND",
                  "SENDS TO", "PROBED", "FAILOVER", "STALL"}};
  std::set<std::string> remedies;
  for (const Json& association : associations) {
    AddRows(association, table);
    if (association.at("exposed")) remedies.insert(Text(association.at("remedy")));
  }
  PrintTable(table);
  for (const std::string& remedy : remedies) fmt::print("\nFor those that are exposed: {}.\n", remedy);
}

}  // namespace

Outcome Associations(const host::Config& config, const Selection& selection, Format format) {
  const absl::StatusOr<Json> associations = Select(config, selection);
  if (!associations.ok()) return associations.status();
  format == Format::kJson ? PrintJson(*associations) : Print(*associations);
  return Exit::kDone;
}

}  // namespace hitless::cli
