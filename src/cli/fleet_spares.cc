#include <fmt/format.h>

#include "cli/fleet.h"
#include "host/arbiter/etcd_store.h"
#include "host/config/parts.h"

namespace hitless::cli {

void FleetSpare::Refresh() {
  *this = {.name = name, .address = address, .pairs = pairs};
  const auto admin = ParseAdmin(address);
  if (!admin) return;
  const Json status =
      ParseReply(host::AdminClient::ForQueries(admin->first, admin->second).Query("/status")).value_or(Json::object());
  if (!status.is_object() || status.value("spare", Json()) != name) return;
  state = Text(status.value("state", Json()));
  in_maintenance = status.contains("maintenance");
  started = status.value("started_ms", Json());
  if (status.contains("pair")) serves = Text(status["pair"]) + "/" + Text(status.value("node", Json()));
}

absl::StatusOr<std::vector<FleetSpare>> ListEnlisted(const FleetOptions& options,
                                                     const std::vector<FleetMember>& fleet) {
  const auto enlisted = host::arbiter::ListSpares(host::ArbiterPart({.arbiter = options.etcd}));
  if (!enlisted.ok()) return enlisted.status();
  std::vector<FleetSpare> spares;
  for (const FleetMember& member : fleet) {
    for (auto [each, end] = enlisted->equal_range(member.name); each != end; ++each) {
      const FleetSpare spare = {pair::GivenName(each->second.name), each->second.admin};
      if (!IsSafeName(spare.name) || !ParseAdmin(spare.address)) continue;
      auto known = std::ranges::find_if(
          spares, [&](const FleetSpare& other) { return other.name == spare.name && other.address == spare.address; });
      if (known == spares.end()) known = spares.insert(known, spare);
      known->pairs.insert(member.name);
    }
  }
  return spares;
}

absl::StatusOr<std::vector<FleetSpare>> ListSpares(const FleetOptions& options, const std::vector<FleetMember>& fleet) {
  auto enlisted = ListEnlisted(options, fleet);
  if (!enlisted.ok()) return enlisted;
  std::vector<FleetSpare>& spares = *enlisted;
  InParallel(spares.size(), kAskedAtOnce, [&](size_t index) {
    spares[index].Refresh();
    return true;
  });
  std::erase_if(spares, [](const FleetSpare& each) { return each.state == "own-side"; });
  std::ranges::sort(spares, {}, &FleetSpare::name);
  return spares;
}

void PrintSpares(const std::vector<FleetSpare>& spares, Format format) {
  Json list = Json::array();
  Table table = {{"SPARE", "ADDRESS", "STATE", "SERVES", "PAIRS"}};
  for (const FleetSpare& each : spares) {
    list.push_back({{"spare", each.name},
                    {"address", each.address},
                    {"state", each.state},
                    {"serves", each.serves.empty() ? Json() : Json(each.serves)},
                    {"pairs", each.pairs}});
    table.push_back({each.name, each.address, each.state, each.serves, std::to_string(each.pairs.size())});
  }
  if (format == Format::kJson) return PrintJson(list);
  PrintTable(table);
  fmt::print("\n{} spares: {} idle.\n", spares.size(), std::ranges::count(spares, "idle", &FleetSpare::state));
}

}  // namespace hitless::cli
