#include "log/holdings.h"

namespace hitless::log {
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
    std::vector<Offer>& offers = offers_[queue];
    for (const Range& range : ranges) {
      offers.insert(std::ranges::upper_bound(offers, range.last, {}, &Range::last), Offer{range});
    }
  }
}

std::optional<Holdings::Match> Holdings::Find(const QueueName& queue, uint64_t entry) {
  const auto found = complete_ ? offers_.find(queue) : offers_.end();
  if (found == offers_.end()) return std::nullopt;
  std::vector<Offer>& offers = found->second;
  const auto next = std::ranges::lower_bound(offers, entry, {}, &Range::last);
  if (next == offers.end()) return std::nullopt;
  const uint64_t last = queue.kind == QueueName::Kind::kChunks ? next->last : entry;
  for (auto offer = next; offer != offers.end() && offer->last == last; ++offer) {
    if (offer->first > entry) continue;
    const bool is_new = offer->likeness == Likeness::kUnchecked;
    if (is_new) offer->likeness = Check(queue, *offer);
    if (offer->likeness == Likeness::kSame) return Match{*offer, is_new};
  }
  return std::nullopt;
}

Holdings::Likeness Holdings::Check(const QueueName& queue, const Range& theirs) {
  const Summary ours = Summarise(replica_, queue, theirs.first, {.last = theirs.last});
  effort_ += ours.entries * kEffortOfAnEntry;
  if (ours.range.first != theirs.first) return Likeness::kUseless;  // It has been consumed in part.
  if (ours.range.last != theirs.last || ours.range.digest != theirs.digest) {
    ++counters_.ranges_differing;
    return Likeness::kUseless;
  }
  HITLESS_RULE(OnlyAnEqualRangeIsReused, ours.range.digest == theirs.digest);
  using enum QueueName::Kind;
  (queue.kind == kSends    ? counters_.sends_reused
   : queue.kind == kChunks ? counters_.chunks_reused
                           : counters_.deliveries_reused) += ours.entries;
  return Likeness::kSame;
}

}  // namespace hitless::log
