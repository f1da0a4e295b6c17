#pragma once

#include "judge/messages/ledger.h"
#include "judge/wire/wire.h"

namespace hitless::judge {

// What comes of laying both ends' books and the capture side by side.
struct Audit {
  struct Counts {
    uint64_t sent = 0;
    uint64_t lost = 0;
    uint64_t failed = 0;   // Not delivered, as their association ended, and their sender knew.
    uint64_t excused = 0;  // SACKed and missing, but every copy was destroyed and the application was told.
  };

  // How far a message that is counted as lost had come. Every outbound one had been accepted.
  enum class Reach { kSacked, kTransmitted, kNeverTransmitted };
  struct Missing {
    uint32_t association;
    Direction direction;
    Reach reach;
    IdSet ids;
  };

  Findings findings;
  std::vector<Missing> missing;
  std::vector<ByDirection<Counts>> counts;  // By profile.
  std::vector<uint64_t> restarts;           // By profile.
};

const char* KeyOf(Audit::Reach reach);

Audit AuditBooks(const Run& run, const Ledger& peers, const Ledger& application, const Wire& wire);

}  // namespace hitless::judge
