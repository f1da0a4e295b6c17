#pragma once

#include "mailbox/spool_contents.h"
#include "spool/wal_reach.h"

namespace hitless::spool {

// In each of these it can be read, and copied to another machine.
enum class State : uint8_t {
  kWriting,
  kInMemory,  // the disk has failed it, or has no room to spare; it is written again later
  kOnDisk,
};

struct Status {
  mailbox::SpoolId id;
  std::string application;  // empty if nothing in the file can be read
  Lineage lineage;
  Epoch epoch;
  State state = State::kOnDisk;
  bool exact = false;
  bool provisional = false;
  bool damaged = false;
  bool is_empty = false;  // It only says how far its copy had got, so no operator is told of it.
  bool is_late = false;   // see Disposal::IsLate
  mailbox::SpoolCount unreleased;
  bool has_table = false;  // whose entries may be messages too, as those of a pool and of `hitless exec` are
  uint64_t file_size = 0;
  WalReach wal_synced;
};

}  // namespace hitless::spool
