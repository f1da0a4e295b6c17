#pragma once

#include "mailbox/spool_contents.h"
#include "spool/wal_reach.h"

namespace hitless::spool {

enum class State : uint8_t {
  kWriting,   // and not offered yet, because a release could not be made durable
  kInMemory,  // the disk has failed it; it is offered all the same, and written again later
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
  mailbox::SpoolCount unreleased;
  uint64_t file_size = 0;
  WalReach wal_synced;
  bool leftover = false;  // see Index
};

}  // namespace hitless::spool
