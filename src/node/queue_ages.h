#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "sctp/containers/pipeline.h"
#include "sctp/state/store.h"

namespace hitless::node {

// How long each association's oldest message has waited: a send for its peer, or the peer's for the application or
// for a lost chunk before it.
//
// A message carries no time, so that traffic pays nothing for this. Instead the end of each queue is noted twice a
// second. A queue is at least as old as the earliest note that its head has not reached. A standby takes notes too, so
// the ages outlast a takeover.
class QueueAges {
 public:
  enum class Way : uint8_t { kOutbound, kInbound };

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
    const auto at = [&](size_t index) -> const sctp::Tcb& { return associations.At(next_place_ + index); };
    sctp::Pipeline(
        end - next_place_,
        [&](size_t index) {
          for (const Way way : kWays) Note(now, at(index), way);
          return true;
        },
        [&](size_t index) { Prefetch(at(index)); }, kNoHint, kNoHint,
        [&](size_t index) {
          for (const Way way : kWays) {
            if (const auto [head, end] = Span(at(index), way); head != end) queues_.prefetch({at(index).id, way});
          }
        },
        kNoHint);
    next_place_ = end;
  }

  Duration Of(Instant now, const sctp::Tcb& tcb, Way way) const {
    const auto queue = queues_.find({tcb.id, way});
    if (queue == queues_.end()) return 0s;
    const auto oldest = OldestAfter(queue->second, Span(tcb, way).first);
    return oldest == queue->second.ends.end() ? 0s : now - oldest->at;
  }

 private:
  static constexpr Duration kBetweenPasses = 500ms;
  static constexpr size_t kPerStep = 256;
  static constexpr uint64_t kPassesKept = 4;
  static constexpr int kAgePerGap = 16;  // The notes of an old queue lie further apart, so that there are few.

  static constexpr std::array kWays{Way::kOutbound, Way::kInbound};
  static constexpr auto kNoHint = [](size_t) {};  // A note takes less time than a miss does.

  struct End {
    uint64_t next = 0;
    Instant at;
  };
  struct Queue {
    absl::InlinedVector<End, 1> ends;
    uint64_t seen_in_pass = 0;
  };

  static void Prefetch(const sctp::Tcb& tcb) {
    PrefetchLine(&tcb.id);
    sctp::PrefetchMembers(&tcb.unread, &tcb.outbound.position().next_ssn);
    PrefetchLine(&tcb.inbound);
  }
  // The head and the end. An unread message is taken to have had one TSN, so large ones seem younger than they are.
  static std::pair<uint64_t, uint64_t> Span(const sctp::Tcb& tcb, Way way) {
    const sctp::OutboundPosition& sent = tcb.outbound.position();
    if (way == Way::kOutbound) return {sent.acknowledged.next().value, sent.next.value};
    return {tcb.inbound.received.cumulative().value - tcb.unread.messages, tcb.inbound.received.highest().value};
  }
  static const End* OldestAfter(const Queue& queue, uint64_t head) {
    return std::ranges::upper_bound(queue.ends, head, {}, &End::next);
  }

  void Note(Instant now, const sctp::Tcb& tcb, Way way) {
    const auto [head, end] = Span(tcb, way);
    if (head == end) return;
    Queue& queue = queues_[{tcb.id, way}];
    auto& ends = queue.ends;
    queue.seen_in_pass = pass_;
    ends.erase(ends.begin(), OldestAfter(queue, head));
    if (ends.empty() || kAgePerGap * (now - ends.back().at) >= now - ends.front().at) ends.push_back({end, now});
  }

  absl::flat_hash_map<std::pair<AssociationId, Way>, Queue> queues_;
  size_t next_place_ = 0;
  uint64_t pass_ = 0;
  Instant began_at_ = kLongAgo;
};

}  // namespace hitless::node
