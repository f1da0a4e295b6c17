#include "proxy/owed.h"

namespace hitless::proxy {

void Owed::Load(Item item) {
  const uint64_t tsn = item.message.name.tsn;
  budget_.Take(item.message.payload.size());
  bytes_ += item.message.payload.size() + TableBudget::kOverhead;
  if (!item.key.empty()) by_key_.emplace(item.key, tsn);
  items_.emplace(tsn, std::move(item));
}

void Owed::Put(Item item) {
  batch_.Put(Kind::kOwed, item.name(), item);
  Load(std::move(item));
}

Owed::Item Owed::Take(uint64_t tsn) {
  Item item = std::move(items_.extract(tsn).mapped());
  by_key_.erase({item.key, tsn});
  budget_.Give(item.message.payload.size());
  bytes_ -= item.message.payload.size() + TableBudget::kOverhead;
  batch_.Delete(Kind::kOwed, item.name());
  return item;
}

void Owed::OnReceipt(const std::string& key) {
  const auto oldest = by_key_.lower_bound({key, 0});
  if (oldest != by_key_.end() && oldest->first == key) Take(oldest->second);
}

const Owed::Item* Owed::From(uint64_t tsn) const {
  const auto found = items_.lower_bound(tsn);
  return found == items_.end() ? nullptr : &found->second;
}

}  // namespace hitless::proxy
