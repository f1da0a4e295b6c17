#include "cli/spool_removal.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/pair.h"
#include "cli/spool_filter.h"
#include "host/spool/disk_folder.h"
#include "host/system/clock.h"
#include "host/system/durable_file.h"
#include "spool/shelf.h"

namespace hitless::cli {
namespace {

// A gateway looks at its folder once a second, and a standby then has to tell the primary.
constexpr Duration kRemovalTimeout = 15s;
constexpr Duration kRemovalPoll = 50ms;
constexpr Duration kSealTimeout = 5s;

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

using Seals = std::vector<mailbox::Seal>;

const mailbox::Seal::Share* ShareOf(const Seals& seals, const spool::Label& label) {
  const auto seal = std::ranges::find(seals, label.lineage, &mailbox::Seal::lineage);
  return seal == seals.end() ? nullptr : seal->Find(label.application);
}

bool IsSealed(const Seals& seals, const spool::Index& index) {
  return spool::IsOfNoLineage(index.label.lineage) ||
         std::ranges::count(seals, index.label.lineage, &mailbox::Seal::lineage) > 0;
}

// Until its lineage is sealed, another copy would take the place of a spool that goes. Nothing, without a primary.
absl::StatusOr<std::optional<Seals>> AwaitSeals(Pair& pair, std::span<const spool::Index> spools) {
  for (const Instant give_up = host::Now() + kSealTimeout;; pair.Refresh()) {
    const absl::StatusOr<const Node*> primary = pair.Primary();
    if (!primary.ok()) return std::nullopt;
    const std::optional<Seals> seals = AskForSeals((*primary)->client);
    if (!seals) return absl::UnavailableError("Nothing is removed, since the primary does not say what it has sealed.");
    const auto awaited = (*primary)->status->value("spools_wait_for", std::vector<std::string>());
    const auto unsealed = std::ranges::find_if(spools, [&](const spool::Index& each) {
      return !IsSealed(*seals, each) && !(each.label.provisional && awaited.empty());
    });
    if (unsealed == spools.end()) return seals;
    const std::string id = spool::ToString(unsealed->label.id);
    if (!awaited.empty()) {
      return absl::FailedPreconditionError(fmt::format(
          "Nothing is removed. Spool {0} waits for machine {1}, whose copy would take its place. Start that "
          "machine, or if it is lost, run `hitless spool give-up {1}`.",
          id, awaited.front()));
    }
    if (host::Now() > give_up) {
      return absl::FailedPreconditionError(
          fmt::format("Nothing is removed. The pair is still gathering the copies of spool {}; try again.", id));
    }
    std::this_thread::sleep_for(kRemovalPoll);
  }
}

// A partial copy says which of an earlier one's messages were committed, so it must outlast that.
absl::Status CheckOrder(spool::Folder& folder, const Seals& seals, std::span<const spool::Index> spools) {
  for (const spool::Index& each : spools) {
    const mailbox::Seal::Share* const share = ShareOf(seals, each.label);
    if (share == nullptr || !each.head || !each.head->is_partial) continue;
    if (std::ranges::count(share->to_be_read(), each.label.id) == 0) continue;
    for (const spool::SpoolId id : share->to_be_read()) {
      if (std::ranges::any_of(spools, [&](const spool::Index& named) { return named.label.id == id; })) continue;
      const spool::Index other = spool::ReadHead(folder, id);
      if (!other.head || other.label.blocks == 0 || !ComesBefore(other, each)) continue;
      return absl::FailedPreconditionError(
          fmt::format("Nothing is removed. Spool {} continues spool {}, so export and remove that one first.",
                      spool::ToString(each.label.id), spool::ToString(id)));
    }
  }
  return absl::OkStatus();
}

// What replaces the file comes first, so that no gateway takes it for lost. But the disk may be full until it has gone.
absl::Status Replace(spool::Folder& folder, spool::SpoolId id, const std::function<absl::Status()>& write) {
  const absl::Status written = write();
  const Permit permit = *PermitRemoval(proof::OwnersWord{.is_given = true});  // by this very command
  if (const spool::Folder::Error error = spool::RemoveFiles(folder, id, permit)) return absl::UnavailableError(*error);
  return written.ok() ? written : write();
}

bool LeavesEmptyCopy(const std::optional<Seals>& seals, const spool::Index& removed) {
  return !seals && !removed.shows_loss() && !removed.is_leftover();
}

absl::Status WriteEmptyCopy(const host::Config& config, const spool::Index& removed) {
  const auto [id, file] = spool::EmptyCopyOf(removed);
  return host::ReplaceFile(host::SpoolPath(config.state_dir) / spool::FileName(id),
                           std::string(file.begin(), file.end()));
}

// The spools that the seal still offers, as far as a node has them.
std::set<std::string> OthersOnOffer(const Pair& pair, const mailbox::Seal::Share& share) {
  std::set<std::string> others;
  for (const Node& node : pair.nodes) {
    for (const Json& each : SpoolsOf(node)) {
      if (std::ranges::count(share.to_be_read(), Text(each.at("id")), spool::ToString) > 0)
        others.insert(Text(each.at("id")));
    }
  }
  return others;
}

std::string WhatIsLeft(const Pair& pair, const Seals& seals, const spool::Index& removed) {
  if (pair.nodes.size() > 1 && removed.is_damaged())
    return "It was damaged. Another machine's copy that has more of it stays, and goes to the application.";
  if (!IsSealed(seals, removed)) return "Its associations live on, and so do their messages.";
  const mailbox::Seal::Share* const share = ShareOf(seals, removed.label);
  if (const auto others = share != nullptr ? OthersOnOffer(pair, *share) : std::set<std::string>(); !others.empty())
    return fmt::format("These may have the same messages, and go to the application: {}.", fmt::join(others, ", "));
  const absl::StatusOr<const Node*> primary = pair.Primary();
  if (!primary.ok() || !(*primary)->status->value("spools_wait_for", Json::array()).empty())
    return "A machine that is away may have another copy, which then goes to the application.";
  return "No application will get what it held.";
}

// After a removal that no primary has been told of.
std::string WhatMayBeLeft(const std::optional<Seals>& seals, const spool::Index& removed, bool is_single) {
  if (LeavesEmptyCopy(seals, removed) && removed.is_whole()) {
    return "An empty spool takes its place, so the gateway may also remove any older copy unread, on any machine. Only "
           "a later copy is sure to stay.";
  }
  return is_single ? "Any other spool of its lineage stays." : "Any copy that another machine has of it stays.";
}

}  // namespace

absl::StatusOr<std::vector<std::string>> RemoveSpools(const host::Config& config, spool::Folder& folder,
                                                      std::span<const spool::Index> spools) {
  Pair pair = Pair::Around(config);
  const absl::StatusOr<std::optional<Seals>> seals = AwaitSeals(pair, spools);
  if (!seals.ok()) return seals.status();
  if (absl::Status order = CheckOrder(folder, seals->value_or(Seals()), spools); !order.ok()) return order;
  // A spare's spool is removed alone: the pair may have yet to read its own copy.
  const bool is_for_pair = !config.away && pair.nodes.front().status.ok() && seals->has_value();
  const bool is_single = config.node.pair.single;
  for (const spool::Index& each : spools) {
    const absl::Status removed = Replace(folder, each.label.id, [&] {
      absl::Status status = LeavesEmptyCopy(*seals, each) ? WriteEmptyCopy(config, each) : absl::OkStatus();
      const auto error = is_for_pair || is_single ? folder.Append(MarkerOf(each, is_single), 0, {}) : std::nullopt;
      if (error) status.Update(absl::UnavailableError(*error));
      return status;
    });
    if (!removed.ok()) return removed;
  }
  if (absl::Status settled = is_for_pair ? AwaitRemovals(pair, folder, spools) : absl::OkStatus(); !settled.ok())
    return settled;
  std::vector<std::string> outcomes;
  for (const spool::Index& each : spools) {
    const std::string left = is_for_pair ? WhatIsLeft(pair, **seals, each) : WhatMayBeLeft(*seals, each, is_single);
    outcomes.push_back(fmt::format("Removed spool {}. {}", spool::ToString(each.label.id), left));
  }
  return outcomes;
}

}  // namespace hitless::cli
