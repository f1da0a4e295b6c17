#pragma once

#include "base/assert.h"
#include "base/time.h"
#include "log/log.h"

namespace hitless::node {

// Passes on the peers' counters that only a primary sees, so that they run on through a takeover.
class PeerCounting {
 public:
  static constexpr Duration kInterval = 1s;

  void Step(Instant now, Log& log, bool feeds_mate) {
    if (now < due_) return;
    due_ = now + kInterval;
    sctp::Store& store = log.replica().associations;
    const sctp::PeersCounted fact{store.accounts().UnreplicatedCounters()};
    if (fact.peers.empty()) return;
    // Output waits for what is logged, which is not worth it unless a mate gains by it.
    if (feeds_mate) return log.Record(sctp::Fact(fact));
    HITLESS_ASSERT(store.Apply(fact));
  }

 private:
  Instant due_ = kLongAgo;
};

}  // namespace hitless::node
