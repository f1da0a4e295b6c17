#pragma once

#include "formats.h"
#include "judge/evidence/run.h"

namespace hitless::judge {

// The time for which one instance of the application owned the mailbox.
struct Tenure {
  std::filesystem::path path;
  peer::Record resumed;
  Time until = kNever;  // What the file holds from then on is another tenure's.
  // It is such a second tenure in one file: its instance had been succeeded without knowing, and outlived the heir.
  bool forked = false;
  bool is_cold_start = false;      // Its predecessors' checkpoint was lost.
  bool followed_by_spool = false;  // which may have what it received and is not known to have committed
  Time succeeded = kNever;         // When the next one that counts began.
  // The last of its commits that took effect. Nothing if no one can say: it is the last, or its state was destroyed.
  std::optional<uint64_t> inherited;

  bool Covers(const peer::Record& record) const {
    return (!forked || record.time_ns >= resumed.time_ns) && TimeOf(record.time_ns) < until;
  }
};

// In the order in which they began.
std::vector<Tenure> FindTenures(const Run& run);

}  // namespace hitless::judge
