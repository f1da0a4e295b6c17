#include "host/daemon/associations.h"

#include <nlohmann/json.hpp>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kPageSize = 128;
constexpr Duration kCensusLife = 1s;

Json NameOf(const Report& report, std::optional<Side> side) {
  return side && Index(*side) < report.machines.size() ? Json(report.machines[Index(*side)].name) : Json();
}

Json PathsOf(const Report& report, const sctp::AssociationStatus& association) {
  Json paths = Json::array();
  for (const sctp::PathStatus& path : association.paths) {
    paths.push_back({{"local", path.local.ToString()},
                     {"machine", NameOf(report, path.side)},
                     {"address", path.address.ToString()},
                     {"udp_port", path.udp_port},
                     {"state", ToString(path.state)},
                     {"confirmed", path.confirmed},
                     {"primary", path.primary},
                     {"in_use", path.in_use},
                     {"rtt_ms", Milliseconds(path.round_trip)},
                     {"rto_ms", Milliseconds(path.rto)},
                     {"congestion_window", path.congestion_window}});
  }
  return paths;
}

Json Describe(const Report& report, const sctp::AssociationStatus& association, const Outlook& outlook) {
  return {{"id", association.id.value},
          {"state", ToString(association.state)},
          {"peer", association.peer.ToString()},
          {"opened_ms", association.opened_at / 1ms},
          {"application", association.application},
          {"group", association.group},
          {"transport", association.transport == sctp::Transport::kUdp ? "udp" : "ip"},
          {"local_port", association.local_port},
          {"peer_port", association.peer_port},
          {"paths", PathsOf(report, association)},
          {"unread_bytes", association.unread_bytes},
          {"held_bytes", association.held_bytes},
          {"queued_bytes", association.queued_bytes},
          {"queue_age_ms", association.queue_age / 1ms},
          {"inbound_age_ms", association.inbound_age / 1ms},
          {"peer_window_bytes", association.peer_window},
          {"sends_to", NameOf(report, association.peer_primary)},
          {"probed", outlook.probed},
          {"failover_method", kFailoverMethodNames.at(static_cast<size_t>(outlook.failover_method))},
          {"stall_ms", outlook.stall / 1ms},
          {"exposed", outlook.exposed()},
          {"remedy", outlook.remedy}};
}

}  // namespace

std::optional<std::vector<sctp::AssociationStatus>> Associations::Page(AssociationId after) {
  return daemon_.OnLoop([&daemon = daemon_, after] { return daemon.gateway().node().Describe(after, kPageSize); });
}

std::optional<std::string> Associations::PageAsJson(const Report& report, AssociationId after) {
  const auto page = Page(after);
  if (!page) return std::nullopt;
  Json json = Json::array();
  for (const sctp::AssociationStatus& each : *page)
    json.push_back(Describe(report, each, OutlookOf(each, pair_, report.status.mates_settings, report.status.verdict)));
  return json.dump();
}

std::optional<Census> Associations::TakeCensus(const Report& report) {
  const std::lock_guard lock(mutex_);
  const std::pair subject(report.counters.role_changes, report.status.associations);
  if (subject == census_of_ && Now() < census_at_ + kCensusLife) return census_;

  Census census;
  for (AssociationId after;;) {
    const auto page = Page(after);
    if (!page) return std::nullopt;
    if (page->empty()) break;
    for (const sctp::AssociationStatus& association : *page)
      census.Add(association, pair_, report.status.mates_settings, report.status.verdict);
    after = page->back().id;
  }
  // A node that stopped being primary half way has described only some.
  const auto role_changes =
      daemon_.OnLoop([&daemon = daemon_] { return daemon.gateway().node().counters().role_changes; });
  if (role_changes != subject.first) return std::nullopt;
  census_of_ = subject;
  census_at_ = Now();
  return census_ = std::move(census);
}

std::string Associations::ToJson(const Report& report, const Census& census) {
  Json json = {{"exposed", census.exposed()},
               {"unprobed", census.unprobed},
               {"opening", census.opening},
               {"remedies", Json::array()}};
  for (size_t failover_method = 0; failover_method < static_cast<size_t>(FailoverMethod::kNone); ++failover_method) {
    json["by_method"][kFailoverMethodNames[failover_method]] = census.by_method[failover_method];
  }
  for (size_t side = 0; side < report.machines.size(); ++side) {
    json["if_lost"][report.machines[side].name] = {{"exposed", census.exposed_to[side]},
                                                   {"worst_stall_ms", census.worst_stall[side] / 1ms}};
  }
  json["reach"] = Json::object();
  for (const auto& [local, reach] : census.reach) {
    json["reach"][local.ToString()] = {{"associations", reach.associations}, {"reached", reach.reached}};
  }
  for (const auto& [remedy, count] : census.remedies) {
    json["remedies"].push_back({{"count", count}, {"remedy", remedy}});
  }
  return json.dump(2);
}

}  // namespace hitless::host
