#include "core/name_set.h"

#include <algorithm>

namespace hitless::client {
namespace {

constexpr size_t kAssociationsInGeneration = 1 << 17;
constexpr size_t kMaxRanges = 4096;  // of an association: the most that fit among the TSNs that a gateway holds

}  // namespace

void NameSet::Add(const MessageName& name, uint64_t last_tsn) { Add(KeyOf(name), {name.tsn, last_tsn}); }

void NameSet::Add(const Key& key, Range range) {
  if (recent_.size() == kAssociationsInGeneration) earlier_ = std::exchange(recent_, {});
  auto& ranges = recent_[key];
  if (ranges.empty()) {
    if (auto earlier = earlier_.extract(key)) ranges = std::move(earlier.mapped());
  }
  const auto begin = std::ranges::partition_point(ranges, [&](Range other) { return other.last + 1 < range.first; });
  const auto end = std::find_if(begin, ranges.end(), [&](Range other) { return other.first > range.last + 1; });
  if (begin == end) {
    ranges.insert(begin, range);
  } else {
    *begin = {std::min(begin->first, range.first), std::max((end - 1)->last, range.last)};
    ranges.erase(begin + 1, end);
  }
  if (ranges.size() > kMaxRanges) ranges.erase(ranges.begin());
}

mailbox::ReleasedNames NameSet::Of(const Lineage& lineage) const {
  mailbox::ReleasedNames names{.lineage = lineage};
  for (const Generation* generation : {&earlier_, &recent_}) {
    for (const auto& [key, ranges] : *generation) {
      const auto [number, local_tag, peer_tag] = key;
      if (number != lineage.number()) continue;
      for (const Range range : ranges)
        names.messages.push_back({uint64_t{local_tag} << 32 | peer_tag, {{range.first}, {range.last}}});
    }
  }
  std::ranges::sort(names.messages, {}, [](const auto& one) { return std::pair(one.tags, one.tsns.first); });
  return names;
}

bool NameSet::Contains(const MessageName& name) const {
  for (const Generation* generation : {&recent_, &earlier_}) {
    const auto found = generation->find(KeyOf(name));
    if (found == generation->end()) continue;
    const auto range = std::ranges::lower_bound(found->second, name.tsn, {}, &Range::last);
    return range != found->second.end() && range->first <= name.tsn;
  }
  return false;
}

}  // namespace hitless::client
