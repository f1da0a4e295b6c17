#pragma once

#include "flow/policy.h"
#include "log/config.h"
#include "log/counters.h"
#include "log/link.h"
#include "log/note_keeper.h"

namespace hitless::log {

// How far the segments on this machine's disk reach, whichever process or copy of the state has written them.
struct WalStamps {
  uint64_t first_segment = 0;  // They say nothing once the segments from here on have gone to a spool.
  Lineage lineage;
  LogStamp whole;      // of a chain that is whole
  LogStamp relied_on;  // No output has relied on this disk beyond that.
};

// What the log needs of its node, and what it knows of the disk. Both outlast every copy of the state.
struct Context {
  size_t disk_size() const { return std::max(config.disk_size, wal_room); }  // It may have been enlarged.

  const Config& config;
  Environment& environment;
  Counters& counters;
  const pair::Watch& watch;
  const pair::Mate& mate;
  const pair::Arbiter& arbiter;
  pair::Membership& membership;
  const flow::Policy& load;
  const NoteKeeper& revealed;
  Link& link;

  // Of the WAL. Segments before the first are of an ended lineage, and stay until its spool is safe.
  uint64_t first_segment = 0;
  uint64_t next_segment = 1;
  uint64_t wal_tickets = 0;           // that this process has given out
  size_t disk_room = SIZE_MAX;        // at the latest trial of the disk
  size_t wal_room = SIZE_MAX;         // likewise, with what the WAL has taken already
  size_t mates_disk_size = SIZE_MAX;  // likewise
  uint64_t wal_syncs = 0;
  WalStamps wal_stamps;
};

}  // namespace hitless::log
