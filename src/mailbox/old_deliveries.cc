#include "mailbox/old_deliveries.h"

namespace hitless::mailbox {

// To copy a delivery counts another owner of its payload, which is cold.
Stretch OldDeliveries::Some::TakeStretch() {
  Marks taken = 0;
  for (size_t bytes = 0; marks != 0; marks &= marks - 1) {
    const Delivery& delivery = (*page)[std::countr_zero(marks)];
    if (bytes += delivery.charge(); taken != 0 && bytes > Run::kMostBytes) break;
    delivery.PrefetchCount();
    taken |= marks & -marks;
  }
  const size_t lowest = std::countr_zero(taken);
  const auto count = static_cast<uint8_t>(std::bit_width(taken) - lowest);
  Stretch stretch{std::make_shared<Run>(count, Maker{}, 0), first + lowest, taken >> lowest, 0, count};
  EachMark(stretch.marks, [&](size_t place) { stretch.run->Put(place, Delivery((*page)[lowest + place])); });
  return stretch;
}

void OldDeliveries::Put(Page& page, size_t index, Delivery delivery) {
  HITLESS_ASSERT((page.marks >> index & 1) == 0);
  std::vector<Delivery>& all = page.deliveries;
  if (all.size() == all.capacity())
    all.reserve(all.size() + all.size() / 4 + 1);  // Spare places are charged to nobody.
  all.insert(all.begin() + std::popcount(page.marks & MarksBelow(index)), std::move(delivery));
  page.marks |= Marks{1} << index;
}

void OldDeliveries::Add(DeliveryNumber number, Delivery delivery) {
  Put(pages_[PageOf(number)], number - PageOf(number), std::move(delivery));
}

void OldDeliveries::Add(const Stretch& stretch) {
  stretch.Each([](DeliveryNumber, const Delivery& delivery) { delivery.PrefetchCount(); });
  for (Marks left = stretch.marks; left != 0;) {
    const DeliveryNumber first = PageOf(stretch.first + std::countr_zero(left));
    const Marks here = left & stretch.MarksThrough(first + (kPageSize - 1));
    Page& page = pages_.try_emplace(pages_.end(), first)->second;
    page.deliveries.reserve(page.deliveries.size() + std::popcount(here));
    EachMark(here, [&](size_t index) { Put(page, stretch.first + index - first, stretch[index]); });
    left &= ~here;
  }
}

void OldDeliveries::Replace(DeliveryNumber number, Delivery delivery) {
  Page& page = pages_.at(PageOf(number));
  page.deliveries[std::popcount(page.marks & MarksBelow(number - PageOf(number)))] = std::move(delivery);
}

void OldDeliveries::Remove(const Stretch& stretch) {
  const auto found = pages_.find(PageOf(stretch.first));
  if (found == pages_.end()) return;
  Page& page = found->second;
  Page rest{page.marks & ~(stretch.marks << (stretch.first - found->first))};
  if (rest.marks == 0) return void(pages_.erase(found));
  rest.deliveries.reserve(std::popcount(rest.marks));
  auto delivery = page.deliveries.begin();
  EachMark(page.marks, [&](size_t index) {
    if ((rest.marks >> index & 1) != 0) rest.deliveries.push_back(std::move(*delivery));
    ++delivery;
  });
  page = std::move(rest);
}

const Delivery* OldDeliveries::Find(DeliveryNumber number) const {
  const auto page = pages_.find(PageOf(number));
  const size_t index = number - PageOf(number);
  return page != pages_.end() && (page->second.marks >> index & 1) != 0 ? &page->second[index] : nullptr;
}

std::optional<DeliveryNumber> OldDeliveries::LastThrough(DeliveryNumber number) const {
  for (auto page = pages_.upper_bound(number); page != pages_.begin();) {
    --page;
    const Marks marks = page->second.marks & MarksBelow(std::min<uint64_t>(number - page->first, kPageSize) + 1);
    if (marks != 0) return page->first + (std::bit_width(marks) - 1);
  }
  return std::nullopt;
}

}  // namespace hitless::mailbox
