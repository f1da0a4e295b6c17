#pragma once

#include "log/replica.h"
#include "sctp/state/reuse.h"

// Ranges of held payloads: what a node that rejoins offers, and what its primary names in place of their bytes.
namespace hitless::log {

using sctp::QueueName;

// Consecutive entries of a queue, in one of the follower's kept copies.
struct Range {
  uint64_t first = 0;
  uint64_t last = 0;
  uint64_t digest = 0;  // of all that is in its entries
  uint8_t copy = 0;

  static void Fields(auto& self, auto&& visit) { visit(self.first, self.last, self.digest, self.copy); }
};

struct QueueRanges {
  QueueName queue;
  std::vector<Range> ranges;

  static void Fields(auto& self, auto&& visit) { visit(self.queue, self.ranges); }
};

// A fact of a snapshot for the mate. It stands for the restating of every entry in the range.
struct RangeReused {
  static constexpr uint8_t kType = 129;
  QueueName queue;
  Range range;

  static void Fields(auto& self, auto&& visit) { visit(self.queue, self.range); }
};

// Some consecutive entries of a queue, summed up.
struct Summary {
  Range range;
  size_t entries = 0;
  size_t bytes = 0;  // in Charge() units
};

// Where a summary ends, if the queue does not end first.
struct SummaryLimit {
  uint64_t last = UINT64_MAX;
  size_t entries = SIZE_MAX;
  size_t least_bytes = 0;  // it takes more entries until it has this much
  size_t most_bytes = SIZE_MAX;
};

size_t CountEntries(const Replica& replica, const QueueName& queue);
// From the first entry whose number is at least `from`.
Summary Summarise(const Replica& replica, const QueueName& queue, uint64_t from, const SummaryLimit& limit);

// The payloads are moved, so `from` is no longer whole. Returns false if the range is not there, or does not fit.
[[nodiscard]] bool MoveRange(const RangeReused& reused, Replica& from, Replica& to);

}  // namespace hitless::log
