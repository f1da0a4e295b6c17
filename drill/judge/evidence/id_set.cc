#include "judge/evidence/id_set.h"

#include <algorithm>

namespace hitless::judge {

bool IdSet::Insert(uint32_t id) {
  const auto next = std::partition_point(ranges_.begin(), ranges_.end(), [&](const Range& r) { return r.first <= id; });
  const bool joins_next = next != ranges_.end() && next->first == id + uint64_t{1};
  if (next != ranges_.begin() && (next - 1)->end >= id) {
    Range& previous = *(next - 1);
    if (previous.end > id) return false;
    previous.end = joins_next ? next->end : previous.end + 1;
    if (joins_next) ranges_.erase(next);
  } else if (joins_next) {
    next->first = id;
  } else {
    ranges_.insert(next, {id, id + uint64_t{1}});
  }
  return true;
}

void IdSet::InsertRange(uint32_t first, uint32_t end) {
  if (first >= end) return;
  Range merged{first, end};
  const auto from = std::partition_point(ranges_.begin(), ranges_.end(), [&](const Range& r) { return r.end < first; });
  const auto to = std::partition_point(from, ranges_.end(), [&](const Range& r) { return r.first <= end; });
  if (from != to) merged = {std::min(merged.first, from->first), std::max(merged.end, (to - 1)->end)};
  ranges_.insert(ranges_.erase(from, to), merged);
}

bool IdSet::Contains(uint32_t id) const {
  const auto range = std::partition_point(ranges_.begin(), ranges_.end(), [&](const Range& r) { return r.end <= id; });
  return range != ranges_.end() && range->first <= id;
}

uint64_t IdSet::size() const {
  uint64_t size = 0;
  for (const Range& range : ranges_) size += range.end - range.first;
  return size;
}

IdSet operator-(const IdSet& from, const IdSet& taken) {
  IdSet rest;
  auto cut = taken.ranges_.begin();
  for (IdSet::Range range : from.ranges_) {
    for (; cut != taken.ranges_.end() && cut->first < range.end; ++cut) {
      if (cut->first > range.first) rest.ranges_.push_back({range.first, cut->first});
      range.first = std::max(range.first, cut->end);
      if (cut->end > range.end) break;  // It may reach into the next range too.
    }
    if (range.first < range.end) rest.ranges_.push_back(range);
  }
  return rest;
}

}  // namespace hitless::judge
