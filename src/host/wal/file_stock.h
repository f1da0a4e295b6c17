#pragma once

#include <vector>

#include "host/system/mutex.h"
#include "host/wal/backlog_reserve.h"

namespace hitless::host {

// Files that are ready to be overwritten: each is primed, and has its full size on the disk and a durable name that has
// never been used. Space that is merely allocated would gain nothing. The stock grows only to a small share of the free
// room, and there is none in memory, where a sync costs nothing.
//
// It is also the WAL's reserve. When other files fill the disk, the WAL goes on in the files that it has.
//
// Take(), Want(), IsShort() and bytes() are for any thread, and never wait for the disk. The rest is for one thread.
class FileStock {
 public:
  explicit FileStock(std::filesystem::path folder);

  std::optional<std::filesystem::path> Take();
  // It is to grow to so many bytes, if that is more than the few files that it always has.
  void Want(size_t bytes) { wanted_ = bytes / WalFile::kSize; }
  // Whether Grow() has anything to do.
  bool IsShort() const;
  size_t bytes() const { return size() * WalFile::kSize + for_backlog_.bytes(); }
  BacklogReserve& for_backlog() { return for_backlog_; }

  // Empties the file, by giving it a new name or by removing it. It joins the stock at the next Settle().
  absl::Status Recycle(const std::filesystem::path& path);
  // Syncs the folder.
  absl::Status Settle();
  // Writes one piece of a new file, which is all that a sync of the WAL can then find ahead of it. Returns whether to
  // go on.
  bool Grow();
  // Measures the free room, and gives up the files that no longer have a right to it.
  void Trim();
  // From the next Trim() on, for a node that must save a spool before it stops.
  void GiveUpReserve() { keeps_reserve_ = false; }

 private:
  size_t size() const;
  size_t MostKept() const;
  absl::Status GiveUp(const std::filesystem::path& path);

  const std::filesystem::path folder_;
  BacklogReserve for_backlog_{folder_};
  std::atomic<size_t> limit_ = 0;  // to which it may grow
  std::atomic<size_t> wanted_ = 0;
  bool keeps_reserve_ = true;
  mutable Mutex mutex_;
  std::vector<std::filesystem::path> ready_;
  std::vector<std::filesystem::path> renamed_;
  struct Unfinished {
    std::filesystem::path path;
    FileDescriptor file;
    size_t size = 0;
  };
  std::optional<Unfinished> unfinished_;
};

// It is no error if the file has gone already.
absl::Status RemoveFile(const std::filesystem::path& path);

}  // namespace hitless::host
