#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "sctp/state/store.h"

namespace hitless::node {

// How long each association's oldest send has waited for its peer.
//
// A send carries no time, so that traffic pays nothing for this. Instead the end of each queue is noted twice a second.
// A queue is at least as old as the earliest note that the peer has not acknowledged. A standby takes notes too, so
// the ages outlast a takeover.
class QueueAges {
 public:
  void Step(Instant now, const sctp::TcbTable& associations) {
    if (next_place_ >= associations.size()) {
      if (now < began_at_ + kBetweenPasses) return;
      began_at_ = now;
      next_place_ = 0;
      ++pass_;
      // An association can change its place during a pass, and be missed by it.
      absl::erase_if(queues_, [&](const auto& queue) { return queue.second.seen_in_pass + kPassesKept < pass_; });
    }
    const size_t end = std::min(associations.size(), next_place_ + kPerStep);
    for (size_t place = next_place_; place < end; ++place) PrefetchLine(&associations.At(place).outbound.position());
    for (; next_place_ < end; ++next_place_) Note(now, associations.At(next_place_));
  }

  Duration Of(Instant now, const sctp::Tcb& tcb) const {
    const auto queue = queues_.find(tcb.id);
    if (queue == queues_.end()) return 0s;
    const auto oldest = OldestUnacknowledged(queue->second, tcb);
    return oldest == queue->second.ends.end() ? 0s : now - oldest->at;
  }

 private:
  static constexpr Duration kBetweenPasses = 500ms;
  static constexpr size_t kPerStep = 256;
  static constexpr uint64_t kPassesKept = 4;
  static constexpr int kAgePerGap = 16;  // The notes of an old queue lie further apart, so that there are few.

  struct End {
    sctp::Tsn next;
    Instant at;
  };
  struct Queue {
    absl::InlinedVector<End, 1> ends;
    uint64_t seen_in_pass = 0;
  };

  static const End* OldestUnacknowledged(const Queue& queue, const sctp::Tcb& tcb) {
    return std::ranges::upper_bound(queue.ends, tcb.outbound.position().acknowledged.next(), {}, &End::next);
  }

  void Note(Instant now, const sctp::Tcb& tcb) {
    if (tcb.outbound.all_acknowledged()) return;
    Queue& queue = queues_[tcb.id];
    auto& ends = queue.ends;
    queue.seen_in_pass = pass_;
    ends.erase(ends.begin(), OldestUnacknowledged(queue, tcb));
    if (ends.empty() || kAgePerGap * (now - ends.back().at) >= now - ends.front().at)
      ends.push_back({tcb.outbound.position().next, now});
  }

  absl::flat_hash_map<AssociationId, Queue> queues_;
  size_t next_place_ = 0;
  uint64_t pass_ = 0;
  Instant began_at_ = kLongAgo;
};

}  // namespace hitless::node
