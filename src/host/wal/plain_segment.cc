#include "host/wal/plain_segment.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "host/system/durable_file.h"
#include "host/system/errors.h"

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

std::filesystem::path AdoptedSegmentPath(const std::filesystem::path& folder, SegmentNumbers numbers) {
  return folder / fmt::format("{}-was-{}.wal", numbers.segment, numbers.written_as);
}

std::optional<SegmentNumbers> ParseAdoptedSegmentPath(const std::filesystem::path& path) {
  const std::pair<std::string, std::string> words = absl::StrSplit(path.stem().string(), "-was-");
  SegmentNumbers numbers;
  if (!absl::SimpleAtoi(words.first, &numbers.segment) || !absl::SimpleAtoi(words.second, &numbers.written_as))
    return std::nullopt;
  const std::filesystem::path adopted = AdoptedSegmentPath(path.parent_path(), numbers);
  return path == adopted || path == RevokedPath(adopted) ? std::optional(numbers) : std::nullopt;
}

// Of a segment's two names, the one with its bytes moves. The other is an empty file, or what an earlier segment left.
absl::StatusOr<std::filesystem::path> AdoptPlainSegment(const std::filesystem::path& folder, SegmentNumbers numbers) {
  std::filesystem::path from = PlainSegmentPath(folder, numbers.written_as), other = RevokedPath(from);
  std::filesystem::path to = AdoptedSegmentPath(folder, numbers);
  if (IsRevokedPlainSegment(from) || access(RevokedPath(to).c_str(), F_OK) == 0) {
    std::swap(from, other);
    to = RevokedPath(to);
  }
  if (rename(from.c_str(), to.c_str()) != 0 && errno != ENOENT) return SystemError("rename " + from.string());
  if (absl::Status synced = SyncFolder(folder); !synced.ok()) return synced;
  unlink(other.c_str());
  return to;
}

bool IsRevokedPlainSegment(const std::filesystem::path& segment) {
  if (segment == RevokedPath(segment)) return true;
  struct stat left, moved;
  if (stat(segment.c_str(), &left) != 0 || stat(RevokedPath(segment).c_str(), &moved) != 0) return false;
  const bool is_a_later_segment = (left.st_mode & S_IWUSR) != 0 && (moved.st_mode & S_IWUSR) == 0;
  return left.st_size == 0 && !is_a_later_segment;
}

absl::Status ReadPlainSegment(const std::filesystem::path& path, const TakePiece& take) {
  return ReadFromDisk(IsRevokedPlainSegment(path) ? RevokedPath(path) : path, take);
}

}  // namespace hitless::host
