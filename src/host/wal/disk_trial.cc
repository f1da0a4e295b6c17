#include "host/wal/disk_trial.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "host/system/errors.h"
#include "host/wal/wal_folder.h"

namespace hitless::host {
namespace {

absl::Status SyncOneBlock(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.valid()) return SystemError("create " + path.string());
  unlink(path.c_str());
  const Bytes block(4 * kKiB);
  errno = ENOSPC;  // A short write sets none.
  if (write(file.get(), block.data(), block.size()) != std::ssize(block)) return SystemError("write " + path.string());
  return fdatasync(file.get()) == 0 ? absl::OkStatus() : SystemError("sync " + path.string());
}

}  // namespace

size_t FreeRoom(const std::filesystem::path& folder, size_t reserve) {
  std::error_code error;
  const uintmax_t available = std::filesystem::space(folder, error).available;
  return error ? SIZE_MAX : available + reserve;
}

// Stamps take 4% of it. A segment also leaves its last file part empty, and so does its successor.
static size_t RoomForSegments(size_t room) {
  return room == SIZE_MAX ? room : room - room / 25 - std::min(room / 4, 2 * WalFile::kSize);
}

size_t WalRoom(const std::filesystem::path& folder) { return RoomForSegments(FreeRoom(folder, WalBytesIn(folder))); }

size_t MostWalRoom(const std::filesystem::path& folder) {
  std::error_code error;
  const uintmax_t capacity = std::filesystem::space(folder, error).capacity;
  return RoomForSegments(error ? SIZE_MAX : capacity);
}

absl::Status TryDisk(const std::filesystem::path& folder, size_t room) {
  if (absl::Status written = SyncOneBlock(folder / "trial"); !written.ok()) return written;
  size_t available = FreeRoom(folder);
  if (available >= room) return absl::OkStatus();
  available += WalBytesIn(folder);
  if (available >= room) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("{} has room for {} MiB, and a WAL may need {}", folder.string(), available / kMiB, room / kMiB));
}

}  // namespace hitless::host
