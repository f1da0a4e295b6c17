#include "host/spare/spool_dispatch.h"

#include "host/spool/disk_folder.h"
#include "host/wal/wal_folder.h"
#include "spool/traces.h"

namespace hitless::host {
namespace {

constexpr Duration kBetweenLooks = 1s;

// A trace may stay for as long as its lineage lives, and matters only once this machine is waited for.
bool HasSpools(const std::filesystem::path& path) {
  DiskFolder folder(path);
  return std::ranges::any_of(folder.List().value_or(std::vector<std::string>()), [&](const std::string& name) {
    const std::optional<spool::SpoolId> id = spool::IdOfFile(name);
    if (!id) return false;
    const spool::Index index = spool::ReadHead(folder, *id);
    return !spool::IsTrace(index) && !index.is_for_joining();
  });
}

// Only a gateway can spool it. One that cannot be surveyed may be anything.
bool MayHaveWal(const std::filesystem::path& folder) {
  if (std::error_code error; !std::filesystem::exists(folder, error) && !error) return false;
  const absl::StatusOr<WalFolder> found = WalFolder::Survey(folder);
  return !found.ok() || !found->segments.empty();
}

}  // namespace

void SpoolDispatch::SetServed(std::optional<size_t> pair) {
  const std::lock_guard lock(mutex_);
  served_ = pair ? std::optional(repertoire_.StateDirOf(*pair)) : std::nullopt;
  awaited_by_.clear();
  if (served_) {
    shelves_.erase(*served_);
    archives_.erase(*served_);
    spooled_.insert(*served_);
  }
  if (!poller_) poller_.emplace("spool-dispatch", std::vector<int>(), std::bind_front(&SpoolDispatch::Step, this));
  poller_->Wake();
}

void SpoolDispatch::OnReading(size_t pair, const pair::Reading& reading) {
  const std::lock_guard lock(mutex_);
  awaited_by_.erase(repertoire_.StateDirOf(pair));
  if (reading.MayAwait(repertoire_.NamesIn(pair))) awaited_by_.insert(repertoire_.StateDirOf(pair));
}

Instant SpoolDispatch::Step(Instant now) {
  std::set<Folder> tended;
  for (size_t pair = 0; pair < repertoire_.pairs().size(); ++pair) {
    const Folder folder = repertoire_.StateDirOf(pair);
    if (!tended.insert(folder).second) continue;
    Watch(now, pair, folder);
    TendSpools(pair, folder);
    TendArchive(pair, folder);
  }
  return now + kBetweenLooks;
}

// An idle machine reads every record anyway. One that serves has a folder for each pair that it has served.
void SpoolDispatch::Watch(Instant now, size_t pair, const Folder& folder) {
  std::unique_lock lock(mutex_);
  const bool serves_another = served_ && served_ != folder;
  lock.unlock();
  if (std::error_code unseen; serves_another && std::filesystem::exists(folder, unseen)) {
    const auto on_reading = std::bind_front(&SpoolDispatch::OnReading, this, pair);
    watches_.try_emplace(folder, repertoire_, pair, on_reading).first->second.Step(now);
  } else {
    watches_.erase(folder);
  }
}

void SpoolDispatch::TendArchive(size_t pair, const Folder& folder) {
  const std::filesystem::path path = ArchivePath(folder, repertoire_.pairs()[pair].pair);
  std::error_code not_there;
  const bool has_files = !std::filesystem::is_empty(path, not_there) && !not_there;
  const std::lock_guard lock(mutex_);
  if (has_files && folder != served_) {
    archives_.try_emplace(folder, path, log_).first->second.Step(repertoire_.PairAsItIs(pair));
  } else {
    archives_.erase(folder);
  }
}

// The disk may hang, so it is read without the lock.
void SpoolDispatch::TendSpools(size_t pair, const Folder& folder) {
  std::unique_lock lock(mutex_);
  if (folder == served_) return;
  const bool is_awaited = awaited_by_.contains(folder);
  const bool is_spooled = spooled_.contains(folder);
  lock.unlock();
  const bool has_business = is_awaited || HasSpools(SpoolPath(folder));
  const std::optional<Config> config = has_business ? std::optional(repertoire_.PairAsItIs(pair)) : std::nullopt;
  spool::View view{.calls = true};
  if (config && (is_spooled || !MayHaveWal(folder))) view.hands_in_as = repertoire_.NamesIn(pair);
  lock.lock();
  if (!config || folder == served_) {
    shelves_.erase(folder);
    return;
  }
  SpoolThread& shelf = shelves_.try_emplace(folder, SpoolPath(folder), log_, [](const spool::Report&) {}).first->second;
  shelf.SetPair(*config, /*is_spare=*/true);
  shelf.Push(std::move(view));
  shelf.Push(spool::Inspect{});
}

}  // namespace hitless::host
