#include "host/wal/wal_folder.h"

#include <fmt/format.h>

#include "host/wal/plain_segment.h"

namespace hitless::host {

bool SegmentFiles::IsRevoked() const {
  if (!chain.contains(0)) return false;
  return plain && IsRevokedPlainSegment(chain.at(0));
}

absl::Status SegmentFiles::Read(uint64_t segment, const TakePiece& take) const {
  take({});
  if (!chain.contains(0)) return absl::OkStatus();
  if (plain) return ReadPlainSegment(chain.at(0), take);
  absl::Status status;
  for (auto file = chain.begin(); file != chain.end(); ++file) {
    const auto next = std::next(file);
    const auto size = next == chain.end() ? std::nullopt : std::optional(next->first - file->first);
    status.Update(ReadWalFile(file->second, {segment, file->first}, size, take));
  }
  return status;
}

absl::StatusOr<WalFolder> WalFolder::Survey(const std::filesystem::path& folder) {
  const absl::StatusOr<std::set<uint64_t>> plain = ListPlainSegments(folder);
  if (!plain.ok()) return plain.status();
  WalFolder found;
  for (const uint64_t segment : *plain) found.segments[segment] = {{{0, PlainSegmentPath(folder, segment)}}, true};
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    if (!IsWalFile(path)) continue;
    const absl::StatusOr<std::optional<PlaceInWal>> place = IdentifyWalFile(path);
    if (absl::IsFailedPrecondition(place.status())) return place.status();
    if (!place.ok()) {
      found.unreadable[path] = place.status();
    } else if (!*place) {
      found.unused.push_back(path);
    } else if (SegmentFiles& files = found.segments[(*place)->segment];
               files.plain || !files.chain.emplace((*place)->offset, path).second) {
      return absl::FailedPreconditionError(fmt::format(
          "{} and {} are of two different WALs. Was a copy put back, or did version 1.0.0 run here after this one? "
          "Move the older WAL's files away",
          path.string(), files.chain.begin()->second.string()));
    }
  }
  if (error) return absl::UnavailableError(fmt::format("cannot list {}: {}", folder.string(), error.message()));
  return found;
}

size_t WalBytesIn(const std::filesystem::path& folder) {
  size_t bytes = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    if (entry->path().extension() != ".wal" && entry->path() != RevokedPath(entry->path())) continue;
    std::error_code gone;
    if (const uintmax_t size = entry->file_size(gone); !gone) bytes += size;
  }
  return bytes;
}

void RemoveUnusedWalFiles(const std::filesystem::path& folder) {
  for (const std::filesystem::path& path : WalFolder::Survey(folder).value_or(WalFolder{}).unused) unlink(path.c_str());
}

}  // namespace hitless::host
