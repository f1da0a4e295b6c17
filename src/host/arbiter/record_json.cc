#include "host/arbiter/record_json.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/checksum.h"

namespace hitless::host::arbiter {
namespace {

using Json = nlohmann::json;
using std::chrono::milliseconds;

constexpr std::array<std::string_view, 7> kReasons = {"first-start", "takeover",   "switchover", "gave-way",
                                                      "resumed",     "cold-start", "ended"};
static_assert(kReasons.size() == static_cast<size_t>(pair::Reason::kEnded) + 1);

Json MemberToJson(const pair::Member& member, const Machines& machines) {
  return {{"node", machines[Index(member.side)].name}, {"incarnation", member.incarnation.value}};
}

pair::Member MemberFromJson(const Json& json, const Machines& machines) {
  const std::string name = json.at("node");
  if (name != machines[0].name && name != machines[1].name) throw std::out_of_range("unknown node " + name);
  return {name == machines[0].name ? Side::kA : Side::kB, {json.at("incarnation")}};
}

// The reason decides nothing, so one that a later version invented must not make the record unreadable.
pair::Reason ReasonFromJson(const Json& json) {
  const auto found = std::find(kReasons.begin(), kReasons.end(), json.get<std::string>());
  return found == kReasons.end() ? pair::Reason::kTakeover : static_cast<pair::Reason>(found - kReasons.begin());
}

Lineage LineageFromJson(const Json& parent) {
  const uint64_t number = parent.at("lineage");
  const auto [high, low] = parent.value("lineage_id", std::array<uint64_t, 2>{});
  return {static_cast<uint32_t>(number >> 32), {static_cast<uint32_t>(number)}, {high, low}};
}

void PutLineage(Json& parent, const Lineage& lineage) {
  parent["lineage"] = lineage.number();
  if (lineage.id.is_known()) parent["lineage_id"] = {lineage.id.high, lineage.id.low};
}

// The record keeps the key "journal" for it, so that a rolling upgrade can begin before 1.0.0.
Json WalToJson(const pair::WalMark& mark) { return {{"id", mark.id}, {"position", mark.position}}; }
pair::WalMark WalFromJson(const Json& json) { return {json.at("id"), json.at("position")}; }

// A side's own machine goes by the name of its node.
Json MachinesToJson(const std::vector<MachineId>& ids, const Machines& machines) {
  Json list = Json::array();
  for (const MachineId& id : ids)
    list.push_back(id.name.empty() ? Json{{"node", machines[Index(id.side)].name}} : Json{{"spare", id.name}});
  return list;
}

std::vector<MachineId> MachinesFromJson(const Json& list, const Machines& machines) {
  std::vector<MachineId> ids;
  for (const Json& each : list)
    ids.push_back(
        MachineId::Of(each.value("node", "") == machines[1].name ? Side::kB : Side::kA, each.value("spare", "")));
  return ids;
}

Json RollToJson(const Roll& roll, const Machines& machines) {
  Json list = Json::array();
  for (const Roll::Entry& entry : roll.entries()) {
    list.push_back({{"epoch", entry.reached.epoch.value},
                    {"position", entry.reached.index},
                    {"last", MachinesToJson(entry.last, machines)},
                    {"earlier", MachinesToJson(entry.earlier, machines)}});
    PutLineage(list.back(), entry.lineage);
  }
  return list;
}

Roll RollFromJson(const Json& list, const Machines& machines) {
  std::vector<Roll::Entry> entries;
  for (const Json& each : list) {
    entries.push_back({.lineage = LineageFromJson(each),
                       .reached = {{each.at("epoch")}, each.at("position")},
                       .last = MachinesFromJson(each.at("last"), machines),
                       .earlier = MachinesFromJson(each.at("earlier"), machines)});
  }
  return Roll(std::move(entries));
}

NamedRecord Decode(const Json& json) {
  NamedRecord named;
  for (size_t side = 0; side < named.machines.size(); ++side) {
    const Json& machine = json.at("nodes").at(side);
    named.machines[side] = {machine.at("name"), machine.at("admin")};
  }
  named.written_at += milliseconds(json.at("written_ms").get<int64_t>());
  named.key_name = json.value("key", "");

  pair::Record& record = named.record;
  record.sequence = json.at("sequence");
  record.arbiter = json.at("arbiter");
  record.epoch = {json.at("epoch")};
  record.lineage = LineageFromJson(json);
  record.primary = MemberFromJson(json.at("primary"), named.machines);
  if (!json.at("standby").is_null()) record.standby = MemberFromJson(json.at("standby"), named.machines);
  record.wal = WalFromJson(json.at("journal"));
  record.reason = ReasonFromJson(json.at("reason"));
  for (const Side side : kSides) {
    record.holders.names[Index(side)] =
        json.value("held_by", Json::object()).value(named.machines[Index(side)].name, "");
  }
  record.holders.vacant = json.value("vacant", json.contains("vacant_for_format"));
  record.holders.needed = {json.value("vacant_for_format", FormatLevel::k3_0)};
  record.knocked = json.value("knocked", false);
  record.roll = {RollFromJson(json.value("roll", Json::array()), named.machines),
                 MachinesFromJson(json.value("awaited", Json::array()), named.machines)};
  record.skipped = {json.value("skipped", uint32_t{0}), json.value("skipped_in_all", uint32_t{0})};
  for (const Json& end : json.value("epoch_ends", Json::array()))
    record.epoch_ends.stamps.push_back({Epoch{end.at(0).get<uint32_t>()}, end.at(1).get<uint64_t>()});
  if (json.contains("former")) {
    record.former = {LineageFromJson(json["former"]), WalFromJson(json["former"].at("journal"))};
  }
  return named;
}

}  // namespace

std::string_view NameOf(pair::Reason reason) { return kReasons.at(static_cast<size_t>(reason)); }

std::string ToJson(const NamedRecord& named) {
  const auto& [record, machines, written_at, key_name] = named;
  Json json = {
      {"sequence", record.sequence},
      {"arbiter", record.arbiter},
      {"epoch", record.epoch.value},
      {"primary", MemberToJson(record.primary, machines)},
      {"standby", record.standby ? MemberToJson(*record.standby, machines) : Json()},
      {"journal", WalToJson(record.wal)},
      {"reason", NameOf(record.reason)},
      {"written_ms", std::chrono::floor<milliseconds>(written_at.time_since_epoch()).count()},
  };
  PutLineage(json, record.lineage);
  for (const Machine& machine : machines) json["nodes"].push_back({{"name", machine.name}, {"admin", machine.admin}});
  for (const Side side : kSides) {
    if (!record.holders.of(side).empty()) json["held_by"][machines[Index(side)].name] = record.holders.of(side);
  }
  if (!key_name.empty()) json["key"] = key_name;
  // A spare of 3.0.0 would claim a side that it cannot serve, so it is not to see such an offer.
  const FormatLevel needed = record.holders.needed.level;
  if (record.holders.vacant && needed <= FormatLevel::k3_0) json["vacant"] = true;
  if (record.holders.vacant && needed > FormatLevel::k3_0) json["vacant_for_format"] = needed;
  if (record.knocked) json["knocked"] = true;
  if (!record.roll.known.entries().empty()) json["roll"] = RollToJson(record.roll.known, machines);
  if (!record.roll.awaited.empty()) json["awaited"] = MachinesToJson(record.roll.awaited, machines);
  if (record.skipped.before_lineage != 0) json["skipped"] = record.skipped.before_lineage;
  if (record.skipped.in_all != 0) json["skipped_in_all"] = record.skipped.in_all;
  for (const pair::LogStamp& end : record.epoch_ends.stamps)
    json["epoch_ends"].push_back(Json::array({end.epoch.value, end.index}));
  if (const auto& former = record.former) {
    json["former"] = {{"journal", WalToJson(former->wal)}};
    PutLineage(json["former"], former->lineage);
  }
  json["checksum"] = Crc32c(AsBytes(json.dump()));
  return json.dump();
}

// Versions up to 2.0.0 write no checksum. Text without one may also be somebody else's, and must not be overwritten.
bool IsDamagedRecord(std::string_view text) {
  Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object())
    return text.empty() || text.starts_with(R"({"arbiter":)") ||
           text.find(R"("written_ms":)") != std::string_view::npos;
  if (!json.contains("checksum")) return false;
  const Json checksum = json["checksum"];
  json.erase("checksum");
  return checksum != Crc32c(AsBytes(json.dump()));
}

// It compares the keys that it does not know too, since the arbiter may be older than the pair.
bool OnlyRenews(std::string_view earlier, std::string_view later) {
  const auto lasting_part = [](std::string_view text) {
    const auto is_kept = [](int, Json::parse_event_t event, const Json& parsed) {
      return event != Json::parse_event_t::key ||
             (parsed != "sequence" && parsed != "written_ms" && parsed != "position" && parsed != "checksum");
    };
    return Json::parse(text, is_kept, /*allow_exceptions=*/false);
  };
  return lasting_part(earlier) == lasting_part(later);
}

absl::StatusOr<NamedRecord> RecordFromJson(std::string_view text) {
  try {
    return Decode(Json::parse(text));
  } catch (const std::exception& error) {
    return absl::DataLossError(fmt::format("the arbiter holds something that is not a record: {}", error.what()));
  }
}

}  // namespace hitless::host::arbiter
