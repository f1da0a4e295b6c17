#include "host/wal/wal_folder.h"

#include <fmt/format.h>
#include <sys/stat.h>

namespace hitless::host {
namespace {

constexpr std::string_view kMarkExtension = ".wal-removal";

absl::Status AddToSegment(SegmentFiles& files, uint64_t offset, const std::filesystem::path& path,
                          std::optional<uint64_t> plain) {
  const bool fits = files.chain.empty() || (!files.plain && !plain && !files.chain.contains(offset));
  if (!fits) {
    return absl::FailedPreconditionError(
        fmt::format("{} and {} are of two different WALs. Was a copy put back? Move the older WAL's files away",
                    path.string(), files.chain.begin()->second.string()));
  }
  files.chain[offset] = path;
  files.plain = plain;
  return absl::OkStatus();
}

// It passes over a file that still has its name from version 1.0.0.
absl::Status AddFile(WalFolder& found, const std::filesystem::path& path) {
  if (path == ManifestPath(path.parent_path())) return absl::OkStatus();
  if (const std::optional<SegmentNumbers> adopted = ParseAdoptedSegmentPath(path))
    return AddToSegment(found.segments[adopted->segment], 0, path, adopted->written_as);
  if (const auto marked = std::filesystem::path(path).replace_extension(".wal"); path == SyncedMarkPath(marked)) {
    if (IsWalFile(marked) && access(marked.c_str(), F_OK) != 0 && errno == ENOENT) found.unused.push_back(path);
  }
  if (!IsWalFile(path)) return absl::OkStatus();
  const absl::StatusOr<std::optional<PlaceInWal>> place = IdentifyWalFile(path);
  if (absl::IsFailedPrecondition(place.status())) return place.status();
  if (!place.ok()) {
    found.unreadable[path] = place.status();
  } else if (!*place) {
    found.unused.push_back(path);
  } else {
    return AddToSegment(found.segments[(*place)->segment], (*place)->offset, path, std::nullopt);
  }
  return absl::OkStatus();
}

// The file may be gone, or too damaged to tell its place. If another has that place, the manifest is another WAL's.
void AddListedFile(WalFolder& found, const ManifestEntry& entry) {
  SegmentFiles& files = found.segments[entry.place.segment];
  if (files.chain.try_emplace(entry.place.offset, entry.file).first->second != entry.file) return;
  files.listed = entry;
  std::erase(found.unused, entry.file);
  found.unreadable.erase(entry.file);
}

}  // namespace

std::filesystem::path RemovalMarkPath(const std::filesystem::path& folder, uint64_t segment) {
  return folder / fmt::format("{}{}", segment, kMarkExtension);
}

bool SegmentFiles::IsRevoked() const {
  if (!chain.contains(0)) return false;
  return plain && IsRevokedPlainSegment(chain.at(0));
}

absl::Status SegmentFiles::Read(uint64_t segment, const TakePiece& take, EventLog& log, bool& has_end) const {
  take({});
  if (!chain.contains(0) && is_being_removed) return absl::OkStatus();
  if (plain) return ReadPlainSegment(chain.at(0), take);
  absl::Status status;
  if (!chain.contains(0)) status = absl::DataLossError(fmt::format("segment {} lacks its first file", segment));
  for (auto file = chain.begin(); file != chain.end(); ++file) {
    const auto next = std::next(file);
    const auto size = next == chain.end() ? std::nullopt : std::optional(next->first - file->first);
    const bool was_synced = listed && file->first <= listed->place.offset;
    status.Update(ReadWalFile(file->second, {segment, file->first}, size, was_synced, take, log, has_end));
  }
  return status;
}

absl::StatusOr<WalFolder> WalFolder::Survey(const std::filesystem::path& folder) {
  const absl::StatusOr<std::set<uint64_t>> plain = ListPlainSegments(folder);
  if (!plain.ok()) return plain.status();
  WalFolder found;
  std::set<std::filesystem::path> marks;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    if (entry->path().extension() == kMarkExtension) marks.insert(entry->path());
    if (absl::Status added = AddFile(found, entry->path()); !added.ok()) return added;
  }
  if (error) return absl::UnavailableError(fmt::format("cannot list {}: {}", folder.string(), error.message()));
  const Manifest manifest = ReadManifest(folder);
  for (const ManifestEntry& entry : manifest.entries) AddListedFile(found, entry);
  for (auto& [segment, files] : found.segments)
    files.is_being_removed = marks.erase(RemovalMarkPath(folder, segment)) > 0;
  found.unused.insert(found.unused.end(), marks.begin(), marks.end());
  for (const uint64_t number : *plain) {
    const uint64_t segment = found.segments.empty() ? number : std::max(number, found.segments.rbegin()->first + 1);
    found.segments[segment] = {.chain = {{0, PlainSegmentPath(folder, number)}}, .plain = number};
    found.unadopted.push_back({segment, number});
  }
  const auto is_listed = [](const auto& entry) { return entry.second.listed.has_value(); };
  found.is_all_listed = manifest.is_sound && !found.segments.empty() && std::ranges::all_of(found.segments, is_listed);
  return found;
}

size_t RoomTakenBy(const std::filesystem::path& file) {
  struct stat facts {};
  return stat(file.c_str(), &facts) == 0 ? std::min<size_t>(facts.st_size, facts.st_blocks * S_BLKSIZE) : 0;
}

size_t WalBytesIn(const std::filesystem::path& folder) {
  size_t bytes = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    if (entry->path().extension() != ".wal" && entry->path() != RevokedPath(entry->path())) continue;
    bytes += RoomTakenBy(entry->path());
  }
  return bytes;
}

void RemoveUnusedWalFiles(const std::filesystem::path& folder) {
  const absl::StatusOr<WalFolder> found = WalFolder::Survey(folder);
  if (!found.ok()) return;
  for (const std::filesystem::path& path : found->unused) unlink(path.c_str());
  if (found->segments.empty()) unlink(ManifestPath(folder).c_str());
}

}  // namespace hitless::host
