#pragma once

#include "sctp/state/accounts.h"
#include "sctp/types/evidence.h"
#include "sctp/types/sorted_packets.h"

namespace hitless::sctp {

// The packets of one fork, and what the shards have to say of them afterwards.
struct DealtPackets {
  // Forked shards do not see what the others take of the receive memory, and its reserve must cover that. The least
  // reserve covers this much.
  static constexpr size_t kAlwaysCovered = 512 * kKiB;

  struct Batch {
    std::unique_ptr<SortedPackets> packets;
    SortedPackets::Set left = 0;  // They need the loop, and have had no effect.
  };

  std::vector<Batch> batches;
  size_t count = 0;
  size_t bytes = 0;

  bool is_taken = false;
  Evidence evidence = Evidence::kNone;  // of those that came directly
  // Those whose unpaid work has become worth charging. A peer may be here more than once.
  std::vector<std::shared_ptr<PeerAccount>> debtors;
};

}  // namespace hitless::sctp
