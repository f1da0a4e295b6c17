#pragma once

#include <vector>

#include "host/system/mutex.h"
#include "host/wal/wal_file.h"

namespace hitless::host {

// Files whose room is allocated, and need never have been written. To work off a backlog, the WAL must log the answers
// and write a new snapshot. It takes the room for that as the backlog grows, before other files can.
//
// They are as slow to sync as new files, so the FileStock is used first. Take() and bytes() are for any thread.
class BacklogReserve {
 public:
  explicit BacklogReserve(std::filesystem::path folder) : folder_(std::move(folder)) {}

  std::optional<std::filesystem::path> Take();
  size_t bytes() const;

  // Takes a bounded step towards `wanted` bytes in all the WAL's files.
  void Fit(size_t wanted);
  // Empties the file by renaming it, if it is of use. It joins the reserve once the folder has been synced.
  bool Adopt(const std::filesystem::path& path);
  void OnFolderSynced();

 private:
  bool Allocate();
  void SyncNames();

  const std::filesystem::path folder_;
  bool is_needed_ = true;  // An earlier process may have left it for a backlog.
  mutable Mutex mutex_;
  std::vector<std::filesystem::path> ready_;
  std::vector<std::filesystem::path> renamed_;
};

}  // namespace hitless::host
