#include "host/wal/segment_file.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "host/system/durable_file.h"
#include "host/system/errors.h"

namespace hitless::host {
namespace {

absl::Status Unreadable(const std::filesystem::path& path) {
  const int error = errno;
  return absl::DataLossError(SystemError("read " + path.string(), error).message());
}

absl::Status Forbidden(const std::filesystem::path& path) {
  const int error = errno;
  return absl::FailedPreconditionError(fmt::format("{}. It may hold messages, so give it to the gateway's user",
                                                   std::string(SystemError("read " + path.string(), error).message())));
}

}  // namespace

std::filesystem::path SegmentPath(const std::filesystem::path& folder, uint64_t segment) {
  return folder / fmt::format("{:020}.wal", segment);
}

absl::StatusOr<std::set<uint64_t>> ListSegments(const std::filesystem::path& folder) {
  std::set<uint64_t> segments;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    uint64_t segment = 0;
    if (absl::SimpleAtoi(entry->path().stem().string(), &segment) && entry->path() == SegmentPath(folder, segment)) {
      segments.insert(segment);
    } else if (entry->path().extension() == ".journal") {
      // It may be the only copy of acknowledged messages, so we must not begin a lineage as if the disk were empty.
      return absl::FailedPreconditionError(fmt::format(
          "{} is the log of a version before 1.0.0; let that version deliver what it holds, or move the file away",
          entry->path().string()));
    }
  }
  if (error) return absl::UnavailableError(fmt::format("cannot list {}: {}", folder.string(), error.message()));
  return segments;
}

std::filesystem::path RevokedPath(std::filesystem::path segment) { return segment.replace_extension(".revoked"); }

bool IsRevoked(const std::filesystem::path& segment) {
  struct stat left, moved;
  if (stat(segment.c_str(), &left) != 0 || stat(RevokedPath(segment).c_str(), &moved) != 0) return false;
  const bool is_a_later_segment = (left.st_mode & S_IWUSR) != 0 && (moved.st_mode & S_IWUSR) == 0;
  return left.st_size == 0 && !is_a_later_segment;
}

// It takes no block, so it works on a full disk.
bool RevokeSegment(const std::filesystem::path& segment) {
  if (IsRevoked(segment)) return true;
  const std::filesystem::path revoked = RevokedPath(segment);
  unlink(revoked.c_str());
  chmod(segment.c_str(), S_IRUSR);
  return FileDescriptor(open(revoked.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR)).valid() &&
         renameat2(AT_FDCWD, segment.c_str(), AT_FDCWD, revoked.c_str(), RENAME_EXCHANGE) == 0;
}

absl::Status ReadSegment(const std::filesystem::path& path, const std::function<void(ByteView)>& take) {
  take({});
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.valid()) return errno == EACCES || errno == EPERM ? Forbidden(path) : Unreadable(path);
  // A process that crashed may have left its last appends in memory only, and we are about to build on them.
  absl::Status synced =
      fdatasync(file.get()) == 0 ? SyncFolder(path.parent_path()) : SystemError("sync " + path.string());
  Bytes buffer(kMiB);
  while (const ssize_t size = read(file.get(), buffer.data(), buffer.size())) {
    if (size < 0) return Unreadable(path);
    take(ByteView(buffer).first(static_cast<size_t>(size)));
  }
  return synced;
}

bool IsInMemory(const std::filesystem::path& folder) {
  struct statfs system;
  return statfs(folder.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC;
}

absl::StatusOr<SegmentFile> SegmentFile::Create(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.valid()) return SystemError("create " + path.string());
  return SegmentFile(std::move(file), path);
}

absl::StatusOr<SegmentFile> SegmentFile::OpenPrepared(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.valid()) return SystemError("open " + path.string());
  SegmentFile opened(std::move(file), path);
  opened.name_is_durable_ = true;
  return opened;
}

absl::Status SegmentFile::Append(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(file_.get(), bytes.data(), bytes.size());
    if (written < 0) return SystemError("write " + path_.string());
    bytes = bytes.subspan(static_cast<size_t>(written));
  }
  return absl::OkStatus();
}

absl::Status SegmentFile::Sync() {
  if (fdatasync(file_.get()) != 0) return SystemError("sync " + path_.string());
  return std::exchange(name_is_durable_, true) ? absl::OkStatus() : SyncFolder(path_.parent_path());
}

}  // namespace hitless::host
