#pragma once

#include <map>

#include "mailbox/facts.h"
#include "replication/feed.h"
#include "sctp/types/tsn.h"

namespace hitless::log {

// What some facts have added that have no second copy, and whose output therefore still waits in the gate.
//
// A WAL that begins after them may take seconds to come to them in its snapshot. So they are restated first, and until
// then the WAL lets no output through. Everything older is on the mate's disk, or with memory alone in its memory.
struct Unreplicated {
  static Unreplicated In(const replication::Feed& feed);
  void Add(ByteView facts);

  size_t deliveries = 0;  // at most this many of a mailbox's newest, not counting failed sends
  std::vector<std::pair<AssociationId, sctp::Tsn>> chunks;
  std::map<AssociationId, size_t> send_bytes;  // at most this much of a queue's newest, in units of sctp::Charge
  std::vector<mailbox::CheckpointRestated> checkpoints;  // the oldest first
  std::vector<mailbox::TableChanged> table_changes;      // likewise
};

}  // namespace hitless::log
