#pragma once

#include <filesystem>

#include "base/names.h"
#include "node/revealed.h"

namespace hitless::host {

// Keeps node::Revealed from one process to the next, in a page that is mapped from the run folder. So a note costs a
// few stores, and no system call. It keeps none unless that folder is in memory, since a disk could hold up those
// stores.
class RevealedNote {
 public:
  RevealedNote() = default;
  RevealedNote(const RevealedNote&) = delete;
  ~RevealedNote();

  // Returns what earlier processes have left. Both folders must be ours.
  node::Revealed Open(const std::filesystem::path& run_dir, const std::filesystem::path& state_dir, Instant now);
  void Write(const Lineage& lineage, pair::LogStamp stamp);

 private:
  struct Page;

  Page* page_ = nullptr;
};

}  // namespace hitless::host
