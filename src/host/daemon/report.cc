#include "host/daemon/report.h"

#include <nlohmann/json.hpp>

#include "host/arbiter/record_json.h"
#include "host/spool/spool_json.h"
#include "host/version.h"
#include "node/link_health.h"

namespace hitless::host {
namespace {

using Json = nlohmann::ordered_json;

const char* Name(const auto& names, auto value) { return names.at(static_cast<size_t>(value)); }

void AddRecord(const Report& report, Json& json) {
  const std::optional<pair::Record>& record = report.status.reading.record;
  const auto name = [&](const pair::Member& member) { return report.machines.at(Index(member.side)).name; };
  json["epoch"] = record ? record->epoch.value : 0;
  json["reason"] = record ? Json(arbiter::NameOf(record->reason)) : Json();
  json["primary"] = record ? Json(name(record->primary)) : Json();
  json["standby"] = record && record->standby ? Json(name(*record->standby)) : Json();
  json["held_by"] = Json::object();
  for (const Side side : kSides) {
    if (record && !record->holders.of(side).empty())
      json["held_by"][name({side})] = pair::GivenName(record->holders.of(side));
  }
  json["vacant"] = record && record->holders.vacant;
}

Json AddressesHeld(const Report& report) {
  Json held = Json::array();
  for (size_t side = 0; side < report.machines.size(); ++side) {
    if (!report.status.holds_addresses[side]) continue;
    for (const IpNetwork& service : report.machines[side].service) held.push_back(service.address.ToString());
  }
  return held;
}

Json LinkOf(const node::Status& status) {
  if (!status.link) return {};
  const transport::Quality& link = *status.link;
  const std::optional<double> spare = node::SpareShare(link);
  return {{"round_trip_ms", Milliseconds(link.round_trip)},
          {"loss_percent", 100 * link.loss},
          {"load_mbit_s", link.load * 8e-6},
          {"capacity_mbit_s", spare ? Json(link.capacity * 8e-6) : Json()},
          {"spare_percent", spare ? Json(100 * *spare) : Json()},
          {"warning", status.link_warning ? Json(*status.link_warning) : Json()}};
}

Json ChecksOf(const Report& report) {
  Json checks = Json::array();
  for (size_t index = 0; index < pair::kChecks.size(); ++index) {
    for (size_t side = 0; side < report.machines.size(); ++side) {
      const pair::Finding finding = report.status.verdict.of(kSides[side])[static_cast<pair::Check>(index)];
      if (finding.result() == pair::Result::kNotNeeded) continue;
      const bool has_passed = finding.age() < pair::Finding::kLongest;
      checks.push_back({{"check", pair::kChecks[index].name},
                        {"node", report.machines[side].name},
                        {"result", Name(pair::kResultNames, finding.result())},
                        {"age_ms", has_passed ? Json(finding.age() / 1ms) : Json()},
                        {"lasts_ms", finding.lasts() / 1ms}});
    }
  }
  return checks;
}

Json CaveatsOf(const health::Verdict& verdict) {
  Json caveats = Json::array();
  for (const auto& [name, description] : verdict.Caveats())
    caveats.push_back({{"name", name}, {"description", description}});
  return caveats;
}

Json ProbeLoss(const Report& report) {
  const auto of = [&](Side side) { return std::round(report.status.probe_loss[Index(side)] * 1e6) / 1e6; };
  return {{"primary", of(report.status.verdict.primary())}, {"standby", of(report.status.verdict.standby())}};
}

Json WhyNotStop(const Report& report) {
  if (report.status.role != node::Role::kPrimary) return nullptr;
  const auto& reasons = report.status.why_not_stop;
  return {{"primary", reasons[Index(report.side)].value_or("")},
          {"standby", reasons[Index(Other(report.side))].value_or("")}};
}

Json Applications(const node::Status& status) {
  Json applications = Json::array();
  for (const mailbox::ApplicationStatus& each : status.applications) {
    applications.push_back({{"name", each.name},
                            {"attached", each.attached},
                            {"connections", each.connections},
                            {"candidates", each.candidates},
                            {"uncommitted", each.uncommitted},
                            {"oldest_unconsumed_ms", each.oldest_unconsumed / 1ms},
                            {"stalled", each.is_stalled()},
                            {"set_aside", each.set_aside},
                            {"reads_left", each.has_reads_left},
                            {"not_yet_offered", each.not_yet_offered},
                            {"table_entries", each.table_entries},
                            {"table_bytes", each.table_bytes},
                            {"checkpoint_size", each.checkpoint_size}});
  }
  return applications;
}

Json Spools(const node::Status& status) {
  Json spools = Json::array();
  for (const spool::Status& spool : status.spools) spools.push_back(SpoolToJson(spool));
  return spools;
}

Json CountersOf(const auto& counters) {
  Json json = Json::object();
  std::decay_t<decltype(counters)>::Each(counters,
                                         [&](const auto& name, const auto&, uint64_t value) { json[name] = value; });
  return json;
}

}  // namespace

Report Report::Of(Daemon& daemon) {
  Gateway& gateway = daemon.gateway();
  const auto refuses_mate = [](const auto& socket) { return socket->refuses_mate(); };
  Report report{.pair = daemon.config().pair,
                .machines = daemon.config().machines,
                .side = daemon.config().node.pair.side,
                .admin_port = daemon.config().ports.admin,
                .has_spares = daemon.config().spares.has_value(),
                .started = daemon.started(),
                .status = gateway.node().status(),
                .counters = gateway.node().counters(),
                .loop = daemon.duty_cycle().counters(),
                .realtime = daemon.duty_cycle().may_run_realtime(),
                .fenced = gateway.kernel().fenced(),
                .maintenance = daemon.maintenance(),
                .log_level = daemon.log().level(),
                .mate_refused = std::any_of(gateway.heartbeats().begin(), gateway.heartbeats().end(), refuses_mate),
                .packets_received = gateway.peers().packets_received(),
                .packets_sent = gateway.peers().sender().packets_queued(),
                .packets_not_sent = gateway.peers().sender().packets_lost(),
                .validities = daemon.config().validities(),
                .retained = daemon.archivist().Measure(gateway.node()),
                .pools = daemon.pools().reports()};
  if (report.mate_refused && !report.status.is_protected) report.status.why_unprotected = kWhyMateIsRefused;
  for (mailbox::ApplicationStatus& each : report.status.applications) {
    const auto* const reads = each.table_entries != 0 ? gateway.node().server().RetainedOf(each.name) : nullptr;
    each.has_reads_left = reads != nullptr && reads->TableLeftBehind() != nullptr;
  }
  return report;
}

std::string Report::ToJson() const {
  Json json = {
      {"pair", pair},         {"node", machines.at(Index(side)).name},          {"single", machines.size() == 1},
      {"version", Version()}, {"started_ms", started.time_since_epoch() / 1ms}, {"role", ToString(status.role)}};
  AddRecord(*this, json);
  json.update({
      {"verdict", status.verdict.Word()},
      {"caveats", CaveatsOf(status.verdict)},
      {"protected", is_protected()},
      {"redundant", status.is_protected},
      {"protected_for_ms", counters.protected_for / 1ms},
      {"why_unprotected", is_unprotected() ? status.why_unprotected : ""},
      {"flaws", status.verdict.in_sync() ? status.verdict.FlawNames() : std::vector<std::string>()},
      {"all_flaws", status.verdict.FlawNames()},
      {"checks", ChecksOf(*this)},
      {"probe_loss", ProbeLoss(*this)},
      {"why_not_stop", WhyNotStop(*this)},
      {"mate_heard", {{kNetworkNames[0], status.mate_heard[0]}, {kNetworkNames[1], status.mate_heard[1]}}},
      {"admin_port", admin_port},
      {"mate_refused", mate_refused},
      {"maintenance", maintenance ? Json(*maintenance) : Json()},
      {"log_level", Name(kLogLevelNames, log_level)},
      {"suspects_after_ms", Milliseconds(status.suspects_after)},
      {"log_network", status.log_network ? Json(Name(kNetworkNames, *status.log_network)) : Json()},
      {"link", LinkOf(status)},
      {"unprotected_ms", Milliseconds(counters.unprotected)},
      {"back_pressure_ms", Milliseconds(counters.back_pressure)},
      {"arbiter_reachable", status.arbiter_reachable},
      {"failsafe", status.failsafe},
      {"addresses", AddressesHeld(*this)},
      {"fence", fenced},
      {"wal", Name(kWalStateNames, status.wal)},
      {"wal_always", status.wal_always},
      {"shares_log", status.shares_log},
      {"wal_given_up", status.wal_given_up},
      {"disk_unfit", status.disk_unfit},
      {"associations", status.associations},
      {"inbound_bytes", status.inbound_bytes},
      {"outbound_bytes", status.outbound_bytes},
      {"kept_bytes", status.kept_bytes},
      {"replication_lag_bytes", status.replication_lag_bytes},
      {"applications", Applications(status)},
      {"pools", host::ToJson(pools)},
      {"spools", Spools(status)},
      {"spools_wait_for", status.spools_wait_for},
      {"spool_only_in_memory", status.spool_only_in_memory},
      {"load",
       {{"spare_percent", status.role == node::Role::kPrimary ? Json(std::round(100 * spare_capacity())) : Json()},
        {"overloaded", status.overloaded},
        {"starved", status.starved}}},
      {"loop",
       {{"realtime", realtime},
        {"turns", loop.turns},
        {"busy_ms", Milliseconds(loop.busy)},
        {"stalls", loop.stalls},
        {"longest_stall_ms", Milliseconds(loop.longest_stall)}}},
      {"packets", {{"received", packets_received}, {"sent", packets_sent}, {"not_sent", packets_not_sent}}},
      {"counters",
       {{"pair", CountersOf(counters)},
        {"sctp", CountersOf(counters.sctp)},
        {"mailbox", CountersOf(counters.mailbox)}}},
  });
  return json.dump(2, ' ', false, Json::error_handler_t::replace);
}

}  // namespace hitless::host
