#include "proxy/parked.h"

namespace hitless::proxy {

void Parked::Load(Item item) {
  budget_.Take(item.message.payload.size());
  budget_.parked += item.message.payload.size() + TableBudget::kOverhead;
  bytes_ += item.message.payload.size() + TableBudget::kOverhead;
  const auto place = std::ranges::upper_bound(items_, item.place, {}, &Item::place);
  items_.insert(place, std::move(item));
}

void Parked::Push(Association peer, client::Message message) {
  Item item{peer, items_.empty() ? 0 : items_.back().place + 1, std::move(message)};
  batch_.Put(Kind::kParked, item.name(), item);
  Load(std::move(item));
}

client::Message Parked::Pop() {
  Item item = std::move(items_.front());
  items_.pop_front();
  budget_.Give(item.message.payload.size());
  budget_.parked -= item.message.payload.size() + TableBudget::kOverhead;
  bytes_ -= item.message.payload.size() + TableBudget::kOverhead;
  batch_.Delete(Kind::kParked, item.name());
  return std::move(item.message);
}

}  // namespace hitless::proxy
