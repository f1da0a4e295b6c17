// `fleet find` and `fleet targets`.

#include <fmt/format.h>

#include "cli/fleet.h"
#include "cli/selection.h"

namespace hitless::cli {
namespace {

bool IsMeant(const Json& peer, const std::string& wanted) {
  const std::optional<IpNetwork> network = IpNetwork::Parse(wanted);
  if (!network) return peer.at("name") == wanted;
  return std::ranges::any_of(peer.value("addresses", Json::array()), [&](const Json& text) {
    const std::optional<IpNetwork> own = IpNetwork::Parse(Text(text));
    return own && (own->Contains(network->address) || network->Contains(own->address));
  });
}

// A row for each such peer that has an association, or that the pair's configuration names.
absl::StatusOr<Json> FindIn(FleetMember& member, const std::string& wanted) try {
  if (!member.record.ok()) return member.record;
  member.Refresh();
  const absl::StatusOr<const Node*> primary = member.pair.Primary();
  const absl::StatusOr<Json> list = primary.ok() ? ParseReply((*primary)->client.Query("/peers")) : primary.status();
  const absl::StatusOr<Json> associations = list.ok() ? SelectOn(**primary, {.peer = wanted}) : list;
  if (!associations.ok()) return associations.status();
  std::map<std::string, size_t> counts;
  for (const Json& peer : list->at("peers")) {
    if (IsMeant(peer, wanted)) counts.try_emplace(Text(peer.at("name")));
  }
  for (const Json& association : *associations) ++counts[Text(association.at("peer"))];
  Json rows = Json::array();
  for (const auto& [peer, count] : counts)
    rows.push_back({{"pair", member.name}, {"primary", (*primary)->name}, {"peer", peer}, {"associations", count}});
  return rows;
} catch (const Json::exception& error) {
  return absl::DataLossError(error.what());
}

}  // namespace

Outcome FleetFind(const FleetOptions& options, const std::string& peer, Format format) {
  if (!IpNetwork::Parse(peer) && !host::IsName(peer))
    return absl::InvalidArgumentError("--peer takes a name, an address, or a network such as 192.0.2.0/24");
  absl::StatusOr<std::vector<FleetMember>> fleet = ListFleet(options);
  if (!fleet.ok()) return fleet.status();
  std::vector<absl::StatusOr<Json>> answers(fleet->size());
  AskEachPair(fleet->size(), [&](size_t index) { answers[index] = FindIn((*fleet)[index], peer); });

  Json found = Json::array(), unasked = Json::array();
  Table table = {{"PAIR", "PRIMARY", "PEER", "ASSOCIATIONS"}};
  for (size_t index = 0; index < answers.size(); ++index) {
    for (const Json& row : answers[index].value_or(Json::array())) {
      found.push_back(row);
      table.push_back({Text(row["pair"]), Text(row["primary"]), Text(row["peer"]), Text(row["associations"])});
    }
    if (answers[index].ok()) continue;
    unasked.push_back((*fleet)[index].name);
    fmt::print(stderr, "{} may have it too: {}\n", (*fleet)[index].name,
               std::string(answers[index].status().message()));
  }
  format == Format::kJson ? PrintJson({{"found", found}, {"unasked", unasked}}) : PrintTable(table);
  return found.empty() ? Exit::kFailed : Exit::kDone;
}

// From the records alone, since a machine that is down is the one that must be scraped.
Outcome FleetTargets(const FleetOptions& options, bool of_spares) {
  const absl::StatusOr<std::vector<FleetMember>> fleet = ListFleet(options);
  if (!fleet.ok()) return fleet.status();
  std::set<std::string> targets;
  if (of_spares) {
    const auto spares = ListEnlisted(options, *fleet);
    if (!spares.ok()) return spares.status();
    for (const FleetSpare& spare : *spares) targets.insert(spare.address);
    std::erase_if(targets, std::not_fn(ParseAdmin));
  } else {
    for (const FleetMember& member : *fleet) {
      if (!member.record.ok()) fmt::print(stderr, "{}: {}\n", member.name, std::string(member.record.message()));
      targets.insert(member.endpoints.begin(), member.endpoints.end());
    }
  }
  PrintJson(Json::array({{{"targets", targets}}}));
  return Exit::kDone;
}

}  // namespace hitless::cli
