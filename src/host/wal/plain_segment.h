#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <set>

#include "host/wal/wal_file.h"

// Version 1.0.0 kept each segment in one file, which held its bytes as they are and had its number for a name. Such
// files are read and removed, and never written.
//
// That version sees no other files, so after a rollback it numbers its segments as if ours were not there. Numbers
// therefore cannot order the two kinds. Names do: we *adopt* its files, by renaming them, before we change the WAL in
// any way. So a file that still has the name which that version gave it is later than all others.
namespace hitless::host {

std::filesystem::path PlainSegmentPath(const std::filesystem::path& folder, uint64_t segment);
absl::StatusOr<std::set<uint64_t>> ListPlainSegments(const std::filesystem::path& folder);

// An adopted file's name tells its place among all segments, and the number that it was written as.
struct SegmentNumbers {
  uint64_t segment = 0;
  uint64_t written_as = 0;  // from which its entries' CRCs start
};
std::filesystem::path AdoptedSegmentPath(const std::filesystem::path& folder, SegmentNumbers numbers);
std::optional<SegmentNumbers> ParseAdoptedSegmentPath(const std::filesystem::path& path);
// Makes the new name durable, and returns it. It may be repeated after a failure.
absl::StatusOr<std::filesystem::path> AdoptPlainSegment(const std::filesystem::path& folder, SegmentNumbers numbers);

// A revoked segment has moved to RevokedPath(), and left an empty file. Both files are read-only, which tells that one
// from an empty segment that was made later under the same number. If both are writable, their modes have been lost,
// and to repeat messages is better than to drop them. Once adopted, it is just the file that has moved.
bool IsRevokedPlainSegment(const std::filesystem::path& segment);

// The errors are those of ReadFromDisk().
absl::Status ReadPlainSegment(const std::filesystem::path& path, const TakePiece& take);

}  // namespace hitless::host
