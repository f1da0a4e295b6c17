#pragma once

#include <map>

#include "replication/feed.h"
#include "sctp/types/tsn.h"

namespace hitless::node {

// The messages that a dropped standby never confirmed, and whose SACKs therefore still wait in the gate.
//
// With memory alone, the WAL begins after them, and its snapshot may take seconds to come to them. So they are
// restated first, and until then the WAL lets no output through. Everything older is in the standby's copy.
struct Unreplicated {
  static Unreplicated In(const replication::Feed& feed);

  size_t deliveries = 0;  // at most this many of a mailbox's newest, not counting failed sends
  std::vector<std::pair<AssociationId, sctp::Tsn>> chunks;
  std::map<AssociationId, size_t> send_bytes;  // at most this much of a queue's newest, in units of sctp::Charge
};

}  // namespace hitless::node
