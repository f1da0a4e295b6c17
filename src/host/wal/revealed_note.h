#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

#include "pair/revealed.h"

namespace hitless::host {

// Keeps pair::Revealed from one process to the next, in a page that is mapped from the run folder. So a note costs a
// few stores, and no system call. The page is never on a disk, which could hold up those stores, outlast a boot, or be
// put back. If the run folder is on one, it has only a link to a page in /dev/shm.
class RevealedNote {
 public:
  RevealedNote() = default;
  RevealedNote(const RevealedNote&) = delete;
  ~RevealedNote();

  // Returns what earlier processes have left. After a failure it keeps no note, and has removed any earlier one.
  absl::StatusOr<pair::Revealed> Open(const std::filesystem::path& run_dir);
  void Write(const pair::Revealed& revealed);

 private:
  struct Page;

  Page* page_ = nullptr;
};

}  // namespace hitless::host
