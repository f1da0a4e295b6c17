#include "judge/evidence/run.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

namespace hitless::judge {
namespace {

using Json = nlohmann::json;
namespace fs = std::filesystem;

template <typename Value>
std::optional<Value> Optional(const Json& object, const char* key) {
  if (!object.contains(key) || object[key].is_null()) return std::nullopt;
  return object[key].get<Value>();
}

Time ReadTime(const Json& object, const char* key) {
  const auto nanoseconds = Optional<int64_t>(object, key);
  return nanoseconds ? TimeOf(*nanoseconds) : kNever;
}

IpAddress ReadAddress(const Json& json) {
  const auto text = json.get<std::string>();
  const std::string mapped = text.find(':') == std::string::npos ? "::ffff:" + text : text;
  IpAddress address;
  if (inet_pton(AF_INET6, mapped.c_str(), address.data()) != 1) throw std::runtime_error(text + " is not an address");
  return address;
}

std::vector<fs::path> ReadPaths(const Json& names, const fs::path& folder) {
  std::vector<fs::path> paths;
  for (const Json& name : names) {
    const fs::path path = folder / name.get<std::string>();
    if (!fs::is_directory(path)) {
      paths.push_back(path);
      continue;
    }
    const auto first = std::ssize(paths);
    for (const fs::directory_entry& file : fs::directory_iterator(path)) {
      if (file.path().extension() == ".record") paths.push_back(file.path());
    }
    std::sort(paths.begin() + first, paths.end());
  }
  return paths;
}

void ReadPeers(const Json& manifest, const fs::path& folder, Run& run) {
  constexpr uint32_t kNoPeer = UINT32_MAX;
  run.peer_of.assign(manifest.at("associations").get<size_t>(), kNoPeer);
  for (const Json& json : manifest.at("peers")) {
    const auto profile = json.at("profile").get<std::string>();
    Peer peer{.name = json.at("name"),
              .profile = static_cast<size_t>(std::find(run.profiles.begin(), run.profiles.end(), profile) -
                                             run.profiles.begin()),
              .associations = json.at("associations").get<std::vector<uint32_t>>(),
              .records = ReadPaths(json.at("records"), folder)};
    if (peer.profile == run.profiles.size()) run.profiles.push_back(profile);
    for (const Json& address : json.at("addresses")) peer.addresses.push_back(ReadAddress(address));
    for (const uint32_t association : peer.associations) run.peer_of.at(association) = run.peers.size();
    run.peers.push_back(std::move(peer));
  }
  if (std::count(run.peer_of.begin(), run.peer_of.end(), kNoPeer) != 0) {
    throw std::runtime_error("some associations belong to no peer");
  }
}

void ReadFaults(const Json& faults, Run& run) {
  for (const Json& json : faults) {
    Fault fault{.action = json.at("do"),
                .target = Optional<std::string>(json, "target").value_or(""),
                .host = Optional<std::string>(json, "host").value_or(""),
                .begin = ReadTime(json, "begin_ns"),
                .end = ReadTime(json, "end_ns"),
                .spare_waits = json.value("spare_waits", false),
                .replaced = ReadTime(json, "replaced_ns")};
    if (fault.action == "switchover" || fault.action == "abort") fault.end = fault.begin;
    if (fault.begin == kNever) {
      run.failures.push_back(fmt::format("A {} never struck: the pair never reached the state for it.", fault.action));
    } else {
      run.faults.push_back(std::move(fault));
    }
  }
  std::stable_sort(run.faults.begin(), run.faults.end(), [](auto& a, auto& b) { return a.begin < b.begin; });
}

Member ReadMember(const Json& json) { return {.node = json.at("node"), .incarnation = json.at("incarnation")}; }

void ReadArbiter(const Json& history, Run& run) {
  for (const Json& change : history) {
    const Json& json = change.at("record");
    ArbiterRecord record{.seen = TimeOf(change.at("at_ns")),
                         .epoch = json.at("epoch"),
                         .lineage = json.at("lineage"),
                         .primary = ReadMember(json.at("primary"))};
    if (const auto standby = Optional<Json>(json, "standby")) record.standby = ReadMember(*standby);
    if (record.seen <= run.end) run.arbiter.push_back(std::move(record));
  }
  if (run.subject == "pair" && run.arbiter.empty()) throw std::runtime_error("the arbiter's history is empty");
}

Expectations ReadExpectations(const Json& json) {
  return {.max_stall_ms = json.at("max_stall_ms"),
          .restarts_allowed = json.at("restarts") == "reported",
          .p99_ms = Optional<double>(json, "p99_ms"),
          .takeover_ms = Optional<double>(json, "takeover_ms"),
          .redundant_s = Optional<double>(json, "redundant_s"),
          .takeovers = Optional<size_t>(json, "takeovers"),
          .unprotected_s = Optional<double>(json, "unprotected_s"),
          .max_gap_ms = Optional<double>(json, "max_gap_ms")};
}

void ReadWires(const Json& wires, WireLateness& lateness) {
  for (const Json& wire : wires) {
    lateness.p99 = std::max(lateness.p99, Duration(wire.at("p99_late_ns").get<int64_t>()));
    for (const Json& spell : wire.at("spells")) {
      lateness.spells.push_back({ReadTime(spell, "at_ns"), Duration(spell.at("late_ns").get<int64_t>())});
    }
  }
}

}  // namespace

Duration WireLateness::WorstDuring(Time begin, Time end) const {
  Duration worst{0};
  for (const Spell& spell : spells) {
    if (spell.end > begin && spell.end - spell.late < end) worst = std::max(worst, spell.late);
  }
  return worst;
}

bool Run::KilledPeer(size_t peer, Time by) const {
  return std::any_of(faults.begin(), faults.end(), [&](const Fault& fault) {
    return fault.IsLethal() && fault.host == peers[peer].name && fault.begin <= by;
  });
}

Run ReadRun(const fs::path& folder) {
  std::ifstream file(folder / "manifest.json");
  if (!file) throw std::runtime_error("cannot open " + (folder / "manifest.json").string());
  const Json manifest = Json::parse(file);
  Run run{.workload = manifest.at("workload"),
          .description = manifest.value("description", ""),
          .subject = manifest.at("subject"),
          .steering = manifest.value("steering", "plain multihoming"),
          .seed = manifest.at("seed"),
          .scale = manifest.value("scale", 1.0),
          .notes = manifest.value("notes", std::vector<std::string>()),
          .failures = manifest.value("failures", std::vector<std::string>()),
          .load_start = TimeOf(manifest.at("load_start_ns")),
          .load_end = TimeOf(manifest.at("load_end_ns")),
          .end = TimeOf(manifest.at("end_ns")),
          .application_is_local = manifest.at("application").at("placement") == "local",
          .application_records = ReadPaths(manifest.at("application").at("records"), folder),
          .application_is_peer = manifest.at("application").value("is_peer", false),
          .has_workers = manifest.at("application").value("workers", 1) > 1,
          .captures = ReadPaths(manifest.at("captures"), folder),
          .scheduled = {manifest.at("scheduled").at("inbound"), manifest.at("scheduled").at("outbound")},
          .scheduled_outbound_by_association =
              manifest.at("scheduled").value("outbound_by_association", std::vector<uint64_t>()),
          .expect = ReadExpectations(manifest.at("expect")),
          .hot_association = Optional<uint32_t>(manifest, "hot_association"),
          .generator_cores_busy = Optional<double>(manifest, "generator_cores_busy")};
  if (run.end <= run.load_start) throw std::runtime_error("the run ends before it starts");
  for (const Json& one_or_several : manifest.at("addresses")) {
    run.addresses.emplace_back();
    for (const Json& address : one_or_several) run.addresses.back().push_back(ReadAddress(address));
  }
  for (const Json& machine : manifest.at("machines")) {
    run.machines.push_back({.cpu_s = machine.at("cpu_s"), .peak_rss_mb = machine.at("peak_rss_mb")});
  }
  if (const auto primary = manifest.find("primary"); primary != manifest.end())
    run.primary = {.cpu_s = primary->at("cpu_s"), .cores_s = primary->value("cores_s", 0.0)};
  ReadPeers(manifest, folder, run);
  ReadWires(manifest.value("wires", Json::array()), run.wire_lateness);
  ReadFaults(manifest.at("faults"), run);
  ReadArbiter(manifest.at("arbiter"), run);
  return run;
}

}  // namespace hitless::judge
