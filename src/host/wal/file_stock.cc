#include "host/wal/file_stock.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <mutex>

#include "host/system/durable_file.h"
#include "host/system/errors.h"

namespace hitless::host {
namespace {

// These last most of a second at the rated load, and through the backlog of a takeover at any.
constexpr size_t kLeastFiles = 4;
// With the default slack, these hold a whole segment at the highest rates, and the start of the next.
constexpr size_t kMostFiles = 96;
// With the default slack, these hold a whole segment at the rated load, and the start of the next.
constexpr size_t kReservedFiles = 24;
constexpr size_t kRoomPerByteInStock = 8;

// Aligned for a direct write.
struct alignas(kDiskBlockSize) PieceOfPrimer : std::array<uint8_t, 256 * kKiB> {
  PieceOfPrimer() : array() { std::ranges::copy(Primer(size()), begin()); }
};

}  // namespace

absl::Status RemoveFile(const std::filesystem::path& path) {
  return unlink(path.c_str()) == 0 || errno == ENOENT ? absl::OkStatus() : SystemError("remove " + path.string());
}

FileStock::FileStock(std::filesystem::path folder) : folder_(std::move(folder)) { Trim(); }

size_t FileStock::size() const {
  const std::lock_guard lock(mutex_);
  return ready_.size();
}

std::optional<std::filesystem::path> FileStock::Take() {
  const std::lock_guard lock(mutex_);
  if (ready_.empty()) return std::nullopt;
  std::filesystem::path path = std::move(ready_.back());
  ready_.pop_back();
  return path;
}

size_t FileStock::MostKept() const { return std::max(limit_.load(), keeps_reserve_ ? kReservedFiles : 0); }

bool FileStock::IsShort() const { return size() < std::min(std::max(kLeastFiles, wanted_.load()), limit_.load()); }

absl::Status FileStock::GiveUp(const std::filesystem::path& path) {
  return for_backlog_.Adopt(path) ? absl::OkStatus() : RemoveFile(path);
}

absl::Status FileStock::Recycle(const std::filesystem::path& path) {
  if (size() + renamed_.size() >= MostKept() || !IsFilled(path)) return GiveUp(path);
  std::filesystem::path renamed = NewWalFilePath(folder_);
  if (rename(path.c_str(), renamed.c_str()) != 0) return RemoveFile(path);
  renamed_.push_back(std::move(renamed));
  return absl::OkStatus();
}

absl::Status FileStock::Settle() {
  absl::Status synced = SyncFolder(folder_);
  if (synced.ok()) for_backlog_.OnFolderSynced();
  for (std::filesystem::path& path : std::exchange(renamed_, {})) {
    if (synced.ok() && Prime(path).ok()) {
      const std::lock_guard lock(mutex_);
      ready_.push_back(std::move(path));
    } else {
      RemoveFile(path).IgnoreError();
    }
  }
  return synced;
}

bool FileStock::Grow() {
  static const PieceOfPrimer kPiece;
  if (!unfinished_) {
    Trim();
    if (!IsShort()) return false;
    std::filesystem::path path = NewWalFilePath(folder_);
    FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    fcntl(file.get(), F_SETFL, O_DIRECT);
    unfinished_ = {std::move(path), std::move(file)};
  }
  const int file = unfinished_->file.get();
  const bool is_full = (unfinished_->size += kPiece.size()) == WalFile::kSize;
  if (write(file, kPiece.data(), kPiece.size()) != std::ssize(kPiece) || (is_full && fdatasync(file) != 0)) {
    if (unfinished_->file.valid()) RemoveFile(unfinished_->path).IgnoreError();
    unfinished_.reset();
    limit_ = 0;  // until the next Trim()
    return false;
  }
  if (!is_full) return true;
  renamed_.push_back(std::exchange(unfinished_, std::nullopt)->path);
  return Settle().ok();
}

void FileStock::Trim() {
  struct statfs system = {};
  const bool has_use = statfs(folder_.c_str(), &system) == 0 && system.f_type != TMPFS_MAGIC;
  const size_t room = system.f_bavail * static_cast<size_t>(system.f_bsize) + size() * WalFile::kSize;
  keeps_reserve_ = keeps_reserve_ && system.f_type != TMPFS_MAGIC;
  limit_ = has_use ? std::min(kMostFiles, room / kRoomPerByteInStock / WalFile::kSize) : 0;
  while (size() > MostKept()) {
    if (const std::optional<std::filesystem::path> path = Take()) GiveUp(*path).IgnoreError();
  }
}

}  // namespace hitless::host
