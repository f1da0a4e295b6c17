#include "host/wal/backlog_reserve.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <mutex>

#include "host/system/durable_file.h"
#include "host/wal/wal_folder.h"

namespace hitless::host {

std::optional<std::filesystem::path> BacklogReserve::Take() {
  const std::lock_guard lock(mutex_);
  if (ready_.empty()) return std::nullopt;
  std::filesystem::path path = std::move(ready_.back());
  ready_.pop_back();
  return path;
}

size_t BacklogReserve::bytes() const {
  const std::lock_guard lock(mutex_);
  return ready_.size() * WalFile::kSize;
}

void BacklogReserve::Fit(size_t wanted) {
  constexpr size_t kAllocatedPerStep = 256 * kMiB;
  constexpr size_t kLeftFree = 16 * kMiB;  // for the gateway's other files
  constexpr size_t kCoveredByStock = 16 * kMiB;
  is_needed_ = wanted > kCoveredByStock;
  SyncNames();
  size_t taken = WalBytesIn(folder_);
  for (; !is_needed_ || taken >= wanted + wanted / 8 + WalFile::kSize; taken -= std::min(taken, WalFile::kSize)) {
    const std::optional<std::filesystem::path> path = Take();
    if (!path) return;
    unlink(path->c_str());
  }
  struct statfs system = {};
  if (taken >= wanted || statfs(folder_.c_str(), &system) != 0 || system.f_type == TMPFS_MAGIC) return;
  const size_t free = system.f_bavail * static_cast<size_t>(system.f_bsize);
  size_t files = std::min({wanted - taken, kAllocatedPerStep, free - std::min(free, kLeftFree)}) / WalFile::kSize;
  while (files > 0 && Allocate()) --files;
  SyncNames();
}

void BacklogReserve::SyncNames() {
  if (!renamed_.empty() && SyncFolder(folder_).ok()) OnFolderSynced();
}

bool BacklogReserve::Allocate() {
  std::filesystem::path path = NewWalFilePath(folder_);
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.valid()) return false;
  if (fallocate(file.get(), 0, 0, WalFile::kSize) != 0) {
    unlink(path.c_str());
    return false;
  }
  renamed_.push_back(std::move(path));
  return true;
}

bool BacklogReserve::Adopt(const std::filesystem::path& path) {
  if (!is_needed_ || RoomTakenBy(path) != WalFile::kSize) return false;
  std::filesystem::path renamed = NewWalFilePath(folder_);
  if (rename(path.c_str(), renamed.c_str()) != 0) return false;
  renamed_.push_back(std::move(renamed));
  return true;
}

void BacklogReserve::OnFolderSynced() {
  const std::lock_guard lock(mutex_);
  for (std::filesystem::path& path : std::exchange(renamed_, {})) ready_.push_back(std::move(path));
}

}  // namespace hitless::host
