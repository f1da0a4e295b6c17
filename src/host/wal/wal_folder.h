#pragma once

#include <deque>
#include <map>

#include "host/wal/manifest.h"
#include "host/wal/plain_segment.h"
#include "host/wal/wal_file.h"

namespace hitless::host {

inline constexpr std::string_view kDamagedWalFolder = "damaged-wal";

// Of an empty file.
std::filesystem::path RemovalMarkPath(const std::filesystem::path& folder, uint64_t segment);

// The files of one segment.
struct SegmentFiles {
  // By the offset at which each begins. A removal makes its mark, and then takes the file at offset 0 first. So one
  // step removes the segment, and one that lacks that file without the mark has lost it.
  std::map<uint64_t, std::filesystem::path> chain;
  std::optional<ManifestEntry> listed;  // That file is in the chain, even if it is not in the folder.
  std::optional<uint64_t> plain;        // If its one file is of version 1.0.0, the number that this gave it.
  bool is_being_removed = false;        // It has that mark.
  bool suspect = false;                 // the disk has failed on one of its files, so none is used again
  bool is_preserved = false;            // Its removal moves its files to the folder kDamagedWalFolder.

  bool IsRevoked() const;
  // As ReadWalFile().
  absl::Status Read(uint64_t segment, const TakePiece& take, EventLog& log, bool& has_end) const;
};

// What a folder holds of a WAL.
struct WalFolder {
  // Fails if any file might hold messages that a recovery would pass over, and could be mended by the operator.
  static absl::StatusOr<WalFolder> Survey(const std::filesystem::path& folder);

  std::map<uint64_t, SegmentFiles> segments;  // in the order in which they were written
  std::deque<SegmentNumbers> unadopted;       // the last of them
  std::vector<std::filesystem::path> unused;
  std::map<std::filesystem::path, absl::Status> unreadable;  // so that not even their segment is known
  bool is_all_listed = false;  // A sound manifest names the last file of each segment, so no other can be missing.
};

size_t RoomTakenBy(const std::filesystem::path& file);
// What all the WAL's files take of the disk, used or not.
size_t WalBytesIn(const std::filesystem::path& folder);
// Removes the files that hold nothing.
void RemoveUnusedWalFiles(const std::filesystem::path& folder);

}  // namespace hitless::host
