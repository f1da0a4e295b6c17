#pragma once

#include "host/spare/record_watch.h"
#include "host/spare/repertoire.h"
#include "host/spool/spool_thread.h"
#include "host/system/poller.h"

namespace hitless::host {

// Hands a machine's spools and retained reads to the primaries of the pairs that it does not serve, and removes each
// once its pair needs it no more. The gateway that the machine runs, if any, sees to its own.
class SpoolDispatch {
 public:
  SpoolDispatch(const Repertoire& repertoire, EventLog& log) : repertoire_(repertoire), log_(log) {}

  // Once this returns, it leaves that pair's folder alone. It does nothing before the first call.
  void SetServed(std::optional<size_t> pair);
  // While the roll may wait for this machine, it tells the primary even that it has nothing.
  void OnReading(size_t pair, const pair::Reading& reading);

 private:
  // A pair's state_dir. The machine may have a file for each of its sides, but a folder has one shelf.
  using Folder = std::filesystem::path;

  Instant Step(Instant now);
  void Watch(Instant now, size_t pair, const Folder& folder);
  void TendSpools(size_t pair, const Folder& folder);
  void TendArchive(size_t pair, const Folder& folder);

  const Repertoire& repertoire_;
  EventLog& log_;
  std::mutex mutex_;  // for the next five
  std::optional<Folder> served_;
  std::set<Folder> spooled_;  // A gateway has run there, and does not end before its copies are safe.
  std::set<Folder> awaited_by_;
  std::map<Folder, SpoolThread> shelves_;     // while there are spools
  std::map<Folder, ArchiveHandIn> archives_;  // likewise
  std::map<Folder, RecordWatch> watches_;     // for the poller's thread
  std::optional<Poller> poller_;
};

}  // namespace hitless::host
