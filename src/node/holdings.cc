#include "node/holdings.h"

namespace hitless::node {
namespace {

// Of ranges. The payloads of any more are sent again.
constexpr size_t kMostRanges = 1 << 21;
// To check an entry here, and to move it on the mate, takes about as long as to restate this many bytes.
constexpr size_t kEffortOfAnEntry = 4;

}  // namespace

void Holdings::Add(const std::vector<QueueRanges>& piece, bool last) {
  if (complete_) return;  // The mate says so again on each new connection.
  complete_ = last;
  for (const auto& [queue, ranges] : piece) {
    if (size_ += ranges.size(); size_ > kMostRanges) return;
    std::vector<Range>& known = ranges_[queue];
    for (const Range& range : ranges)
      known.insert(std::ranges::upper_bound(known, range.last, {}, &Range::last), range);
  }
}

std::optional<Range> Holdings::Match(const QueueName& queue, uint64_t last) {
  const auto found = complete_ ? ranges_.find(queue) : ranges_.end();
  if (found == ranges_.end()) return std::nullopt;
  for (const Range& theirs : std::ranges::equal_range(found->second, last, {}, &Range::last)) {
    const Summary ours = Summarise(replica_, queue, theirs.first, {.last = last});
    effort_ += ours.entries * kEffortOfAnEntry;
    if (ours.range.first != theirs.first) continue;  // It has been consumed in part.
    if (ours.range.digest == theirs.digest) {
      Count(queue.kind, ours);
      return theirs;
    }
    ++counters_.ranges_differing;
  }
  return std::nullopt;
}

void Holdings::Count(QueueName::Kind kind, const Summary& reused) {
  using enum QueueName::Kind;
  (kind == kDeliveries ? counters_.deliveries_reused
   : kind == kSends    ? counters_.sends_reused
                       : counters_.chunks_reused) += reused.entries;
}

}  // namespace hitless::node
