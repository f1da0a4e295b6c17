#include "cli/spool_removal.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/pair.h"
#include "host/spool/spool_json.h"
#include "host/system/clock.h"
#include "spool/shelf.h"

namespace hitless::cli {
namespace {

// A gateway looks at its folder once a second, and a standby then has to tell the primary.
constexpr Duration kRemovalTimeout = 15s;
constexpr Duration kRemovalPoll = 50ms;

// Another machine keeps a copy that is less damaged. A single gateway has none to wait for.
std::string MarkerOf(const spool::Index& removed, bool is_single) {
  return spool::RemovalName(is_single ? spool::DigestOf(spool::Mark::kRead, removed.label.id) : removed.Edition());
}

std::vector<Json> SpoolsOf(const Node& node) {
  return node.status.ok() ? node.status->value("spools", std::vector<Json>()) : std::vector<Json>();
}

// The gateway takes the marker away once the log has the removal.
bool IsRemovalSettled(const Pair& pair, spool::Folder& folder, const spool::Index& removed) {
  const std::optional<std::vector<std::string>> names = folder.List();
  if (!names || std::ranges::count(*names, MarkerOf(removed, pair.nodes.size() == 1)) > 0) return false;
  const auto has_it = [&](const Node& node) {
    return std::ranges::any_of(SpoolsOf(node),
                               [&](const Json& each) { return each.at("id") == spool::ToString(removed.label.id); });
  };
  return removed.is_damaged() || std::ranges::none_of(pair.nodes, has_it);
}

absl::Status AwaitRemovals(Pair& pair, spool::Folder& folder, std::span<const spool::Index> spools) {
  const auto is_settled = [&](const spool::Index& each) { return IsRemovalSettled(pair, folder, each); };
  const auto is_safe = [&] { return pair.nodes.size() == 1 || pair.CommandPrimary("/sync").ok(); };
  for (const Instant give_up = host::Now() + kRemovalTimeout; host::Now() < give_up;) {
    std::this_thread::sleep_for(kRemovalPoll);
    pair.Refresh();
    if (std::ranges::all_of(spools, is_settled) && is_safe()) return absl::OkStatus();
  }
  return absl::DeadlineExceededError(
      "The files are removed here, but the pair has not confirmed it, so an application may still get another "
      "machine's copy. Look at `hitless spool list` there.");
}

// Each machine spools its own copy of a lineage, under an id of its own.
std::set<std::string> OthersOfItsLineage(const Pair& pair, const spool::Index& removed) {
  const Json gone = host::SpoolToJson(spool::StatusOf(removed, spool::State::kOnDisk));
  std::set<std::string> others;
  for (const Node& node : pair.nodes) {
    for (const Json& each : SpoolsOf(node)) {
      if (each.at("lineage") == gone.at("lineage") && each.at("application") == gone.at("application"))
        others.insert(Text(each.at("id")));
    }
  }
  return others;
}

std::string WhatIsLeft(const Pair& pair, const spool::Index& removed) {
  if (pair.nodes.size() > 1 && removed.is_damaged())
    return "It was damaged. Another machine's copy that has more of it stays, and goes to the application.";
  if (const std::set<std::string> others = OthersOfItsLineage(pair, removed); !others.empty())
    return fmt::format("These may have the same messages, and go to the application: {}.", fmt::join(others, ", "));
  for (const Node& node : pair.nodes) {
    if (pair.nodes.size() == 1 || node.Is("primary") || node.Is("standby")) continue;
    return fmt::format("Node {} is away. Any spool of its own may have the same messages, and goes to the application.",
                       node.name);
  }
  return "No application will get what it held.";
}

}  // namespace

absl::StatusOr<std::vector<std::string>> RemoveSpools(const host::Config& config, spool::Folder& folder,
                                                      std::span<const spool::Index> spools) {
  // A spare's spool is removed alone: the pair may have yet to read its own copy.
  Pair pair = config.away ? Pair{} : Pair::Around(config);
  const bool is_running = !config.away && pair.nodes.front().status.ok();
  const bool is_single = config.node.pair.single;
  const Permit permit = *PermitRemoval(proof::OwnersWord{.is_given = true});  // by this very command
  for (const spool::Index& each : spools) {
    spool::Folder::Error error =
        spool::RemoveFiles(folder, each.label.id, permit);  // first, because the disk may be full
    if (!error && (is_running || is_single)) error = folder.Append(MarkerOf(each, is_single), 0, {});
    if (error) return absl::UnavailableError(*error);
  }
  if (absl::Status settled = is_running ? AwaitRemovals(pair, folder, spools) : absl::OkStatus(); !settled.ok())
    return settled;
  std::vector<std::string> outcomes;
  for (const spool::Index& each : spools) {
    outcomes.push_back(fmt::format(
        "Removed spool {}. {}", spool::ToString(each.label.id),
        is_running || is_single ? WhatIsLeft(pair, each) : "Any copy that another machine has of it stays."));
  }
  return outcomes;
}

}  // namespace hitless::cli
