#include "sctp/state/received_tsns.h"

#include <algorithm>

namespace hitless::sctp {

size_t ReceivedTsns::FirstReaching(Tsn tsn) const {
  return std::partition_point(ranges_.begin(), ranges_.end(), [&](const Range& range) { return range.last < tsn; }) -
         ranges_.begin();
}

bool ReceivedTsns::ContainsAll(Tsn first, Tsn last) const {
  if (last <= cumulative_) return true;
  const size_t index = FirstReaching(last);
  return index < ranges_.size() && ranges_[index].first <= first;
}

bool ReceivedTsns::CanAdd(Tsn tsn) const {
  if (tsn == cumulative_.next()) return true;
  if (Contains(tsn) || tsn - cumulative_ > kMaxAhead) return false;
  return ranges_.size() < kMaxRanges || Contains(Previous(tsn)) || Contains(tsn.next());
}

void ReceivedTsns::Add(Tsn tsn) {
  if (tsn == cumulative_.next()) {
    cumulative_ = tsn;
    if (ranges_.empty() || ranges_.front().first != tsn.next()) return;
    cumulative_ = ranges_.front().last;
    ranges_.erase(ranges_.begin());
    if (ranges_.empty()) ranges_.shrink_to_fit();
    return;
  }
  const auto range = ranges_.begin() + static_cast<ptrdiff_t>(FirstReaching(Previous(tsn)));
  if (range == ranges_.end() || range->first > tsn.next()) {
    ranges_.insert(range, {tsn, tsn});
  } else if (range->first == tsn.next()) {
    range->first = tsn;
  } else if (const auto following = range + 1; following != ranges_.end() && following->first == tsn.next()) {
    range->last = following->last;
    ranges_.erase(following);
  } else {
    range->last = tsn;
  }
}

bool ReceivedTsns::IsValid() const {
  if (!IsPlausible(cumulative_) || ranges_.size() > kMaxRanges) return false;
  Tsn previous = cumulative_;
  for (const Range& range : ranges_) {
    if (range.first <= previous.next() || range.last < range.first || range.last - cumulative_ > kMaxAhead) {
      return false;
    }
    previous = range.last;
  }
  return true;
}

}  // namespace hitless::sctp
