#include "host/spare/spool_dispatch.h"

#include "host/spool/disk_folder.h"

namespace hitless::host {
namespace {

constexpr Duration kBetweenLooks = 1s;

bool HasSpools(const std::filesystem::path& path) {
  DiskFolder folder(path);
  return std::ranges::any_of(folder.List().value_or(std::vector<std::string>()),
                             [](const std::string& name) { return spool::IdOfFile(name).has_value(); });
}

}  // namespace

void SpoolDispatch::SetServed(std::optional<size_t> pair) {
  const std::lock_guard lock(mutex_);
  served_ = pair;
  awaited_by_.clear();  // A machine that serves reads no other pair's record.
  if (pair) shelves_.erase(*pair);
  if (!poller_) poller_.emplace("spool-dispatch", std::vector<int>(), std::bind_front(&SpoolDispatch::Step, this));
  poller_->Wake();
}

void SpoolDispatch::OnReading(size_t pair, const pair::Reading& reading) {
  const std::lock_guard lock(mutex_);
  awaited_by_.erase(pair);
  if (reading.MayAwait(repertoire_.NamesIn(pair))) awaited_by_.insert(pair);
}

// The disk may hang, so it is read without the lock.
Instant SpoolDispatch::Step(Instant now) {
  for (size_t pair = 0; pair < repertoire_.pairs().size(); ++pair) {
    const std::filesystem::path folder = SpoolPath(repertoire_.StateDirOf(pair));
    std::unique_lock lock(mutex_);
    const bool is_awaited = awaited_by_.contains(pair);
    lock.unlock();
    const std::optional<Config> config =
        is_awaited || HasSpools(folder) ? std::optional(repertoire_.PairAsItIs(pair)) : std::nullopt;
    lock.lock();
    if (!config || pair == served_) {
      shelves_.erase(pair);
      continue;
    }
    SpoolThread& shelf = shelves_.try_emplace(pair, folder, log_, [](const spool::Report&) {}).first->second;
    shelf.SetPair(*config, /*is_spare=*/true);
    spool::View view;
    view.calls = true;
    view.hands_in_as = repertoire_.NamesIn(pair);
    shelf.Push(std::move(view));
    shelf.Push(spool::Inspect{});
  }
  return now + kBetweenLooks;
}

}  // namespace hitless::host
