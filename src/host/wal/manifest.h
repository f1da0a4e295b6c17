#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <vector>

#include "host/wal/parity_blocks.h"
#include "replication/wal_format.h"

// A WAL that has lost its last file, or all of them, looks like a shorter one. So the manifest names the last file of
// each segment, from before anything in that file counts as synced until before the segment is removed. Any other file
// that is lost leaves a gap in its segment.
//
// Each entry has a checksum of its own. Damage to the manifest so takes evidence away, and never invents a loss.
// See journal/wal-manifest.md.
namespace hitless::host {

struct ManifestEntry {
  PlaceInWal place;  // at which the file begins
  std::filesystem::path file;
  replication::WalName name;  // as of the file's first write
};

// Version 2.0.1 takes this name for a leftover, and removes it. So a rollback leaves no manifest that is out of date.
std::filesystem::path ManifestPath(const std::filesystem::path& folder);

struct Manifest {
  std::vector<ManifestEntry> entries;  // that can be read
  bool is_sound = false;               // It is there, and shows no damage.
};
Manifest ReadManifest(const std::filesystem::path& folder);
// Overwrites it in place, which takes no room and does not wait for the file system's own log.
absl::Status WriteManifest(const std::filesystem::path& folder, const std::vector<ManifestEntry>& entries);

}  // namespace hitless::host
