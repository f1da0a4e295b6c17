#include <fmt/format.h>

#include <set>

#include "cli/fleet.h"

namespace hitless::cli {
namespace {

enum class Health {
  kUnreadable,
  kDown,
  kUnprotected,
  kStalled,
  kExposed,
  kPartlyProtected,
  kProtected
};  // worst first
constexpr std::array kHealthNames = {"unreadable",       "down",     "unprotected", "stalled", "exposed",
                                     "partly-protected", "protected"};

struct Summary {
  Health health;
  std::string why;
  Json primary = Json::object();  // its status
  Json exposed;
};

Summary Summarize(const FleetMember& member) {
  if (!member.record.ok()) return {Health::kUnreadable, std::string(member.record.message())};
  const absl::StatusOr<const Node*> primary = member.pair.Primary();
  if (!primary.ok()) return {Health::kDown, std::string(primary.status().message())};

  const Json& status = *(*primary)->status;
  const Json methods = member.pair.FailoverMethods().value_or(Json());
  const Json exposed = methods.contains("exposed") ? methods["exposed"] : Json();
  if (status.at("verdict") == "unprotected")
    return {Health::kUnprotected, status.at("why_unprotected"), status, exposed};
  if (std::optional<std::string> why = member.pair.WhyUnserved())
    return {Health::kStalled, *std::move(why), status, exposed};
  const auto maintained =
      std::find_if(member.pair.nodes.begin(), member.pair.nodes.end(), std::mem_fn(&Node::in_maintenance));
  const std::string remark = maintained == member.pair.nodes.end() ? "" : maintained->name + " is in maintenance";
  if (exposed == 0) {
    const std::string untested = (*primary)->Caveats(methods);
    if (untested.empty()) return {Health::kProtected, remark, status, exposed};
    return {Health::kPartlyProtected, remark.empty() ? untested : untested + "; " + remark, status, exposed};
  }
  return {Health::kExposed, exposed.is_null() ? "its peers' failover methods are unknown" : "see its `hitless status`",
          status, exposed};
}

// Null if the primary is unknown.
Json OldestUnconsumedMs(const Json& primary) {
  Json oldest;
  for (const Json& each : primary.value("applications", Json::array())) {
    const Json age = each.value("oldest_unconsumed_ms", Json());
    if (oldest.is_null() || (!age.is_null() && oldest < age)) oldest = age;
  }
  return oldest;
}

Json Describe(const FleetMember& member, const Summary& summary, const std::vector<FleetSpare>& spares) {
  std::set<std::string> versions;
  for (const Node& node : member.pair.nodes) {
    if (node.status.ok()) versions.insert(Text(node.status->at("version")));
  }
  Json json = {{"pair", member.name}, {"health", kHealthNames[static_cast<size_t>(summary.health)]}};
  for (const char* key : {"primary", "standby", "epoch", "associations"}) {
    json[key] = summary.primary.value(key, Json());
  }
  const auto is_ready = [&](const FleetSpare& each) {
    return each.state == "idle" && each.pairs.contains(member.name);
  };
  json.update({{"exposed", summary.exposed},
               {"spares", std::ranges::count_if(spares, is_ready)},
               {"versions", versions},
               {"oldest_unconsumed_ms", OldestUnconsumedMs(summary.primary)},
               {"why", summary.why}});
  return json;
}

void PrintFleet(const Json& pairs) {
  Table table = {{"PAIR", "HEALTH", "PRIMARY", "STANDBY", "EPOCH", "ASSOCIATIONS", "EXPOSED", "SPARES", "VERSIONS",
                  "UNCONSUMED MS", "WHY"}};
  for (const Json& pair : pairs) {
    std::vector<std::string>& row = table.emplace_back();
    for (const Json& cell : pair) {
      row.push_back(cell.is_array() ? fmt::to_string(fmt::join(cell.get<std::vector<std::string>>(), ", "))
                                    : Text(cell));
    }
  }
  PrintTable(table);
  std::vector<std::string> totals;
  for (const char* health : kHealthNames) {
    const auto count =
        std::count_if(pairs.begin(), pairs.end(), [&](const Json& pair) { return pair["health"] == health; });
    if (count > 0) totals.push_back(fmt::format("{} {}", count, health));
  }
  fmt::print("\n{} pairs: {}.\n", pairs.size(), fmt::join(totals, ", "));
}

}  // namespace

Outcome FleetStatus(const FleetOptions& options, bool only_spares, Format format) {
  absl::StatusOr<std::vector<FleetMember>> fleet = ListFleet(options);
  if (!fleet.ok()) return fleet.status();
  const absl::StatusOr<std::vector<FleetSpare>> listed = ListSpares(options, *fleet);
  if (only_spares && !listed.ok()) return listed.status();
  const std::vector<FleetSpare> spares = listed.value_or(std::vector<FleetSpare>());  // The user may not see them.
  if (only_spares) {
    PrintSpares(spares, format);
    return Exit::kDone;
  }
  std::vector<std::pair<Health, Json>> rows(fleet->size());
  AskEachPair(fleet->size(), [&](size_t index) {
    FleetMember& member = (*fleet)[index];
    member.Refresh();
    const Summary summary = Summarize(member);
    rows[index] = {summary.health, Describe(member, summary, spares)};
  });
  std::stable_sort(rows.begin(), rows.end(), [](const auto& a, const auto& b) { return a.first < b.first; });

  Json pairs = Json::array();
  for (const auto& [health, row] : rows) pairs.push_back(row);
  format == Format::kJson ? PrintJson(pairs) : PrintFleet(pairs);
  if (options.inventory.empty())
    fmt::print(stderr, "A pair of which etcd has no record is not listed. Give --inventory to find those.\n");
  if (format == Format::kText && !spares.empty()) {
    fmt::print("\n");
    PrintSpares(spares, format);
  }
  if (rows.front().first == Health::kStalled) return Exit::kUnserved;
  if (rows.front().first <= Health::kUnprotected) return Exit::kUnprotected;
  return rows.front().first == Health::kProtected ? Exit::kDone : Exit::kPartlyProtected;
}

}  // namespace hitless::cli
