#include "host/spare/spool_dispatch.h"

#include "host/spool/disk_folder.h"

namespace hitless::host {
namespace {

constexpr Duration kBetweenLooks = 1s;

// Leftovers alone are not worth a call.
bool HasSpools(const std::filesystem::path& path) {
  DiskFolder folder(path);
  return std::ranges::any_of(folder.List().value_or(std::vector<std::string>()), [&](const std::string& name) {
    const std::optional<spool::SpoolId> id = spool::IdOfFile(name);
    return id && !spool::ReadHead(folder, *id).is_leftover();
  });
}

}  // namespace

void SpoolDispatch::SetServed(std::optional<size_t> pair) {
  const std::lock_guard lock(mutex_);
  served_ = pair;
  if (pair) shelves_.erase(*pair);
  if (!poller_) poller_.emplace("spool-dispatch", std::vector<int>(), std::bind_front(&SpoolDispatch::Step, this));
  poller_->Wake();
}

// The disk may hang, so it is read without the lock.
Instant SpoolDispatch::Step(Instant now) {
  for (size_t pair = 0; pair < repertoire_.pairs().size(); ++pair) {
    const std::filesystem::path folder = SpoolPath(repertoire_.StateDirOf(pair));
    const std::optional<Config> config = HasSpools(folder) ? std::optional(repertoire_.PairAsItIs(pair)) : std::nullopt;
    const std::lock_guard lock(mutex_);
    if (!config || pair == served_) {
      shelves_.erase(pair);
      continue;
    }
    SpoolThread& shelf = shelves_.try_emplace(pair, folder, log_, [](const spool::Report&) {}).first->second;
    shelf.SetPair(*config, /*is_spare=*/true);
    shelf.Push(spool::View{.calls = true});
    shelf.Push(spool::Inspect{});
  }
  return now + kBetweenLooks;
}

}  // namespace hitless::host
