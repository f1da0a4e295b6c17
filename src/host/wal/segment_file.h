#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <functional>
#include <set>

#include "base/bytes.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

std::filesystem::path SegmentPath(const std::filesystem::path& folder, uint64_t segment);
absl::StatusOr<std::set<uint64_t>> ListSegments(const std::filesystem::path& folder);

// A revoked segment has moved to another name, and left an empty file. So to an earlier version it has been erased.
// Both files are read-only, which tells that one from an empty segment that any version makes later under the same
// number. If both are writable, their modes have been lost, and to repeat messages is better than to drop them.
std::filesystem::path RevokedPath(std::filesystem::path segment);
bool IsRevoked(const std::filesystem::path& segment);
bool RevokeSegment(const std::filesystem::path& segment);

// Hands over the file in pieces, at least one, even if it fails. The error is DataLoss if some of it was not read,
// or FailedPrecondition if this user may not open it.
absl::Status ReadSegment(const std::filesystem::path& path, const std::function<void(ByteView piece)>& take);

// Whether a sync there costs nothing, and every byte costs memory.
bool IsInMemory(const std::filesystem::path& folder);

// A segment that is being written. After any failure it must be given up: the kernel may have thrown away what it
// could not write, and would let the next sync succeed.
class SegmentFile {
 public:
  static absl::StatusOr<SegmentFile> Create(const std::filesystem::path& path);
  // One that exists, with its name durable and nothing but zeros in it. Appends overwrite those.
  static absl::StatusOr<SegmentFile> OpenPrepared(const std::filesystem::path& path);

  absl::Status Append(ByteView bytes);
  // Makes all appends durable, and the file's name with them.
  absl::Status Sync();

 private:
  SegmentFile(FileDescriptor file, std::filesystem::path path) : file_(std::move(file)), path_(std::move(path)) {}

  FileDescriptor file_;
  std::filesystem::path path_;
  bool name_is_durable_ = false;
};

}  // namespace hitless::host
