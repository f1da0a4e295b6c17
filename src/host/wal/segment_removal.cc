#include "host/wal/segment_removal.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "host/system/durable_file.h"
#include "host/system/errors.h"

namespace hitless::host {
namespace {

// It keeps its name, without which its stamps mean nothing. A full disk has no room for a folder.
absl::Status KeepDamagedFile(const std::filesystem::path& path, EventLog& log) {
  std::filesystem::path kept = path.parent_path() / kDamagedWalFolder / path.filename();
  if (mkdir(kept.parent_path().c_str(), 0700) != 0 && errno != EEXIST) kept = path.string() + ".damaged";
  if (rename(path.c_str(), kept.c_str()) == 0) {
    log.Write(Severity::kWarning, "wal_kept", "A file of a damaged segment is kept as " + kept.string() + ".");
  } else if (errno != ENOENT) {
    return SystemError("move " + path.string());
  }
  return SyncFolder(kept.parent_path());
}

}  // namespace

// The first file's going removes the segment, and must be durable before any other goes.
absl::Status RemoveSegment(const std::filesystem::path& folder, uint64_t segment, const SegmentFiles& files,
                           FileStock& stock, EventLog& log) {
  const bool takes_steps = files.chain.size() > 1 || files.is_being_removed;
  const std::filesystem::path mark = RemovalMarkPath(folder, segment);
  // A disk that cannot take the mark must still be freed. A crash then has the rest salvaged, which loses nothing.
  if (takes_steps && FileDescriptor(open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)).valid())
    stock.Settle().IgnoreError();
  const bool is_reusable = !files.plain && !files.suspect;
  for (const auto& [offset, path] : files.chain) {
    absl::Status status = offset == 0 && path != RevokedPath(path) ? RemoveFile(RevokedPath(path)) : absl::OkStatus();
    if (status.ok() && files.is_preserved) status = KeepDamagedFile(path, log);
    if (status.ok() && !files.is_preserved) status = is_reusable ? stock.Recycle(path) : RemoveFile(path);
    if (status.ok() && offset == 0 && takes_steps) status = stock.Settle();
    if (!status.ok()) return status;
    RemoveFile(SyncedMarkPath(path)).IgnoreError();
  }
  if (stock.Settle().ok() && takes_steps) RemoveFile(mark).IgnoreError();
  return absl::OkStatus();
}

}  // namespace hitless::host
