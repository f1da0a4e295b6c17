#include "mailbox/deliveries_aside.h"

#include "base/assert.h"

namespace hitless::mailbox {

DeliveriesAside::Iterator::Iterator(const DeliveriesAside& aside, DeliveryNumber from)
    : aside_(&aside),
      old_(from < aside.first_slot_ ? aside.old_.lower_bound(from) : aside.old_.end()),
      number_(std::clamp(from, aside.first_slot_, aside.first_slot_ + aside.slots_.size())),
      slot_(aside.slots_.begin() + static_cast<ptrdiff_t>(number_ - aside.first_slot_)) {
  PassEmptySlots();
}

void DeliveriesAside::Add(DeliveryNumber number, Delivery&& delivery) {
  ++size_;
  if (number < first_slot_) {
    HITLESS_ASSERT(old_.emplace(number, std::move(delivery)).second);
    return;
  }
  while (!slots_.empty() && number - first_slot_ >= kMostSlots) {
    old_.emplace_hint(old_.end(), first_slot_, *std::move(slots_.front()));
    DropFirstSlot();
  }
  if (slots_.empty()) first_slot_ = number;
  if (HasSlot(number)) {
    HITLESS_ASSERT(!std::exchange(slots_[number - first_slot_], std::move(delivery)));
    return;
  }
  for (size_t between = number - first_slot_ - slots_.size(); between > 0; --between) slots_.emplace_back();
  slots_.emplace_back(std::move(delivery));
}

std::optional<Delivery> DeliveriesAside::Take(DeliveryNumber number) {
  std::optional<Delivery> taken;
  if (HasSlot(number)) {
    taken.swap(slots_[number - first_slot_]);
    if (number == first_slot_) DropFirstSlot();
  } else if (const auto node = old_.extract(number)) {
    taken = std::move(node.mapped());
  }
  size_ -= taken ? 1 : 0;
  return taken;
}

void DeliveriesAside::DropFirstSlot() {
  do {
    slots_.pop_front();
    first_slot_ = first_slot_.next();
  } while (!slots_.empty() && !slots_.front());
}

const Delivery* DeliveriesAside::Find(DeliveryNumber number) const {
  if (HasSlot(number)) {
    const std::optional<Delivery>& slot = slots_[number - first_slot_];
    return slot ? &*slot : nullptr;
  }
  const auto found = old_.find(number);
  return found == old_.end() ? nullptr : &found->second;
}

std::optional<DeliveryNumber> DeliveriesAside::FirstFrom(DeliveryNumber number) const {
  const Iterator first = From(number);
  return first.at_end() ? std::nullopt : std::optional((*first).number);
}

std::optional<DeliveryNumber> DeliveriesAside::LastThrough(DeliveryNumber number) const {
  size_t slots = number < first_slot_ ? 0 : std::min<size_t>(number - first_slot_ + 1, slots_.size());
  for (; slots > 0; --slots) {
    if (slots_[slots - 1]) return first_slot_ + (slots - 1);
  }
  const auto after = old_.upper_bound(number);
  return after == old_.begin() ? std::nullopt : std::optional(std::prev(after)->first);
}

bool operator==(const DeliveriesAside& a, const DeliveriesAside& b) {
  if (a.size() != b.size()) return false;
  for (auto ours = a.begin(), theirs = b.begin(); !ours.at_end(); ++ours, ++theirs) {
    if ((*ours).number != (*theirs).number || (*ours).delivery != (*theirs).delivery) return false;
  }
  return true;
}

}  // namespace hitless::mailbox
