#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <set>

#include "host/wal/wal_file.h"

// Version 1.0.0 kept each segment in one file, which held its bytes as they are and had its number for a name. Such
// files are read and removed, and never written.
namespace hitless::host {

std::filesystem::path PlainSegmentPath(const std::filesystem::path& folder, uint64_t segment);
absl::StatusOr<std::set<uint64_t>> ListPlainSegments(const std::filesystem::path& folder);

// A revoked segment has moved to RevokedPath(), and left an empty file. Both files are read-only, which tells that one
// from an empty segment that was made later under the same number. If both are writable, their modes have been lost,
// and to repeat messages is better than to drop them.
bool IsRevokedPlainSegment(const std::filesystem::path& segment);

// The errors are those of ReadFromDisk().
absl::Status ReadPlainSegment(const std::filesystem::path& path, const TakePiece& take);

}  // namespace hitless::host
