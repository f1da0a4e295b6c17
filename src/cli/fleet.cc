#include "cli/fleet.h"

#include <absl/strings/numbers.h>
#include <fnmatch.h>

#include <atomic>
#include <fstream>
#include <mutex>
#include <thread>

#include "host/arbiter/etcd_store.h"
#include "host/config/parts.h"

namespace hitless::cli {
namespace {

absl::Status AddNode(const host::arbiter::Machine& machine, FleetMember& member) {
  const auto admin = ParseAdmin(machine.admin);
  if (!IsSafeName(machine.name) || !admin) {
    return absl::DataLossError("its record has a malformed name or address");
  }
  member.addresses.push_back(admin->first);
  member.endpoints.push_back(machine.admin);
  member.pair.nodes.push_back(
      {machine.name, {admin->first.ToString(), admin->second, member.key, member.name + "/" + machine.name}});
  return absl::OkStatus();
}

// etcd knows nothing of a pair that has never started, or that has been down since etcd was wiped or restored.
absl::StatusOr<std::vector<std::string>> ReadInventory(const std::filesystem::path& path) {
  std::vector<std::string> names;
  if (path.empty()) return names;
  std::ifstream file(path);
  for (std::string name; file >> name;) {
    if (!IsSafeName(name)) {
      return absl::InvalidArgumentError(
          fmt::format("{} has \"{}\"; write nothing but the names of pairs, one to a line", path.string(), name));
    }
    names.push_back(name);
  }
  if (!file.eof()) return absl::InvalidArgumentError("cannot read " + path.string());
  return names;
}

}  // namespace

bool IsSafeName(const std::string& name) { return host::IsName(name) && !name.starts_with('-'); }

std::optional<std::pair<IpAddress, uint16_t>> ParseAdmin(const std::string& text) {
  const size_t colon = text.rfind(':');
  std::string host = text.substr(0, colon);
  std::erase_if(host, [](char letter) { return letter == '[' || letter == ']'; });
  const std::optional<IpAddress> address = IpAddress::Parse(host);
  uint32_t port = 0;
  if (!address || !absl::SimpleAtoi(text.substr(colon + 1), &port) || port == 0 || port > UINT16_MAX)
    return std::nullopt;
  return std::pair(*address, static_cast<uint16_t>(port));
}

void FleetMember::Refresh() {
  pair.Refresh();
  for (Node& node : pair.nodes) {
    if (node.status.ok() && node.status->at("pair") != name) {
      node.status = absl::UnavailableError("another pair answers");
    }
  }
}

absl::StatusOr<std::vector<FleetMember>> ListFleet(const FleetOptions& options) {
  const absl::StatusOr<std::vector<std::string>> inventory = ReadInventory(options.inventory);
  if (!inventory.ok()) return inventory.status();
  auto records = host::arbiter::ListPairs(host::ArbiterPart({.arbiter = options.etcd}));
  if (!records.ok()) return records.status();
  for (const std::string& name : *inventory)
    records->emplace(name, absl::NotFoundError("it is in the inventory, but etcd has no record of it"));
  std::vector<FleetMember> fleet;
  for (const auto& [name, record] : *records) {
    // A pair's user may write any key below its own, and no such key is another pair's.
    if (!IsSafeName(name) || fnmatch(options.pairs.c_str(), name.c_str(), 0) != 0) continue;
    FleetMember& member = fleet.emplace_back(FleetMember{name, record.status()});
    if (!record.ok()) continue;
    if (!options.key_dir.empty()) {
      const absl::StatusOr<Bytes> read =
          host::ReadDerivedKey(options.key_dir / (name + ".key"), host::AdminKey::kPurpose);
      if (!read.ok()) return absl::InvalidArgumentError(read.status().message());
      std::ranges::copy(*read, member.key.derived.bytes.begin());
    }
    for (const host::arbiter::Machine& machine : record->machines) member.record.Update(AddNode(machine, member));
    if (!member.record.ok()) member.pair = {};
  }
  if (fleet.empty()) return absl::NotFoundError("this etcd has no pair that matches " + options.pairs);
  return fleet;
}

void InParallel(size_t count, size_t threads, const std::function<bool(size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> workers;
  while (workers.size() < std::min(count, threads)) {
    workers.emplace_back([&] {
      for (size_t index = next++; index < count; index = next++) {
        if (!work(index)) next = count;
      }
    });
  }
}

// A node reads etcd before it answers, and its routine reads then follow from that moment. Over the time between two
// of those, the fleet reads no more than it would have anyway, and its reads stay spread afterwards.
void AskEachPair(size_t count, const std::function<void(size_t)>& ask) {
  constexpr Duration kLongestGap = 25ms;
  const Duration poll = pair::Config().arbiter_poll;
  const Duration gap = std::min<Duration>(poll / std::max<int64_t>(static_cast<int64_t>(count), 1), kLongestGap);
  std::mutex turn;
  InParallel(count, kAskedAtOnce, [&](size_t index) {
    if (const std::lock_guard lock(turn); index > 0) std::this_thread::sleep_for(gap);
    ask(index);
    return true;
  });
}

}  // namespace hitless::cli
