#include "host/wal/plain_segment.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

namespace hitless::host {

std::filesystem::path PlainSegmentPath(const std::filesystem::path& folder, uint64_t segment) {
  return folder / fmt::format("{:020}.wal", segment);
}

absl::StatusOr<std::set<uint64_t>> ListPlainSegments(const std::filesystem::path& folder) {
  std::set<uint64_t> segments;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    uint64_t segment = 0;
    if (absl::SimpleAtoi(entry->path().stem().string(), &segment) &&
        entry->path() == PlainSegmentPath(folder, segment)) {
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

bool IsRevokedPlainSegment(const std::filesystem::path& segment) {
  struct stat left, moved;
  if (stat(segment.c_str(), &left) != 0 || stat(RevokedPath(segment).c_str(), &moved) != 0) return false;
  const bool is_a_later_segment = (left.st_mode & S_IWUSR) != 0 && (moved.st_mode & S_IWUSR) == 0;
  return left.st_size == 0 && !is_a_later_segment;
}

absl::Status ReadPlainSegment(const std::filesystem::path& path, const TakePiece& take) {
  return ReadFromDisk(IsRevokedPlainSegment(path) ? RevokedPath(path) : path, take);
}

}  // namespace hitless::host
