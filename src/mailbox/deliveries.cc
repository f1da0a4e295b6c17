#include "mailbox/deliveries.h"

#include "base/assert.h"

namespace hitless::mailbox {

Deliveries::Iterator::Iterator(const Deliveries& all, DeliveryNumber from, DeliveryNumber through)
    : all_(&all), through_(through), old_(all.old_.lower_bound(from)), stretch_(all.StretchFrom(from)) {
  if (stretch_ == all.queue_.end()) return;
  marks_ = stretch_->marks & ~MarksBelow(std::max(from, stretch_->first) - stretch_->first);
  PassEmptyStretches();
}

Deliveries::Iterator& Deliveries::Iterator::operator++() {
  if (is_in_tree()) {
    ++old_;
  } else {
    marks_ &= marks_ - 1;
    PassEmptyStretches();
  }
  return *this;
}

void Deliveries::Iterator::PassEmptyStretches() {
  while (marks_ == 0 && ++stretch_ != all_->queue_.end()) marks_ = stretch_->marks;
}

Deliveries::Queue::const_iterator Deliveries::StretchFrom(DeliveryNumber number, Queue::const_iterator near) const {
  const auto ends_before = [&](const Stretch& stretch) { return stretch.last() < number; };
  for (int looks = 0; looks < 2; ++looks, ++near) {
    if (near == queue_.end() || !ends_before(*near)) return near;
  }
  return std::partition_point(near, queue_.end(), ends_before);
}

void Deliveries::AddOld(DeliveryNumber number, Delivery&& delivery) {
  while (!IsOld(number)) MoveFirstToTree();
  HITLESS_ASSERT(old_.emplace(number, std::move(delivery)).second);
}

std::vector<Stretch> Deliveries::Pick(std::span<const DeliveryNumber> numbers) const {
  std::vector<Stretch> picked;
  picked.reserve(std::min(numbers.size(), queue_.size()));
  EachOf(numbers, [&](const Stretch& stretch, Marks marks) { picked.push_back(stretch.Only(marks)); });
  return picked;
}

void Deliveries::EachOf(std::span<const DeliveryNumber> numbers,
                        absl::FunctionRef<void(const Stretch&, Marks)> visit) const {
  auto number = numbers.begin();
  for (; number != numbers.end() && IsOld(*number); ++number) {
    if (const auto old = old_.find(*number); old != old_.end()) visit(Stretch::Of(*number, old->second), 1);
  }
  for (auto stretch = queue_.begin(); number != numbers.end(); ++stretch) {
    stretch = StretchFrom(*number, stretch);
    if (stretch == queue_.end()) break;
    Marks asked = 0;
    for (; number != numbers.end() && *number <= stretch->last(); ++number)
      asked |= Marks{1} << (*number - stretch->first);
    if ((stretch->marks & asked) != 0) visit(*stretch, stretch->marks & asked);
  }
}

void Deliveries::Remove(std::span<const Stretch> picked) {
  auto stretch = queue_.begin();
  for (const Stretch& each : picked) {
    if (IsOld(each.first)) {
      old_.erase(each.first);
      continue;
    }
    stretch = Writable(StretchFrom(each.first, stretch));
    stretch->marks &= ~each.marks;
    if (stretch->marks == 0) stretch->run.reset();
  }
  while (!queue_.empty() && queue_.front().marks == 0) queue_.pop_front();
}

void Deliveries::OnCursorMoved(DeliveryNumber cursor) {
  while (queue_.size() > kMostStretchesPassed && queue_[kMostStretchesPassed].last() <= cursor) MoveFirstToTree();
}

void Deliveries::MoveFirstToTree() {
  queue_.front().Each(
      [&](DeliveryNumber number, const Delivery& delivery) { old_.emplace_hint(old_.end(), number, delivery); });
  queue_.pop_front();
}

void Deliveries::SplitBefore(DeliveryNumber number) {
  const auto stretch = Writable(StretchFrom(number));
  if (stretch == queue_.end() || stretch->first >= number) return;
  const auto before = static_cast<uint8_t>(number - stretch->first);
  Stretch rest{stretch->run, number, stretch->marks >> before, stretch->place + before,
               static_cast<uint8_t>(stretch->count - before)};
  stretch->marks &= MarksBelow(before);
  stretch->count = before;
  queue_.insert(stretch + 1, std::move(rest));
}

std::vector<Stretch> Deliveries::Cut(DeliveryNumber first, DeliveryNumber last) {
  SplitBefore(first);
  SplitBefore(last.next());
  const auto begin = Writable(StretchFrom(first));
  const auto end = Writable(StretchFrom(last.next()));
  std::vector<Stretch> cut(std::move_iterator{begin}, std::move_iterator{end});
  queue_.erase(begin, end);
  return cut;
}

void Deliveries::CloseUp(DeliveryNumber first, DeliveryNumber last) {
  for (auto stretch = Writable(StretchFrom(last)); stretch != queue_.end(); ++stretch)
    stretch->first.value -= last - first + 1;
}

// A stretch of which only some move is copied into two, or the queue would fall into ever shorter ones.
void Deliveries::MoveForward(DeliveryNumber first, std::span<const DeliveryNumber> numbers, uint32_t seats) {
  SplitBefore(first);
  std::array<std::vector<Stretch>, 2> parts;
  auto number = numbers.begin();
  for (Stretch& stretch : Cut(numbers.front(), numbers.back())) {
    Marks moving = 0;
    for (; number != numbers.end() && *number <= stretch.last(); ++number)
      moving |= Marks{1} << (*number - stretch.first);
    if (moving == 0 || moving == stretch.marks) {
      parts[moving != 0].push_back(std::move(stretch));
      continue;
    }
    EachMark(stretch.marks, [&](size_t index) {
      const size_t part = moving >> index & 1;
      parted_[part].PushBack(parts[part], {}, Delivery(stretch[index]), seats);
    });
  }
  const auto passed_end = Writable(StretchFrom(numbers.front()));
  for (auto passed = Writable(StretchFrom(first)); passed != passed_end; ++passed)
    passed->first.value += numbers.size();
  Insert(numbers.front() + numbers.size(), std::move(parts[0]));
  Insert(first, std::move(parts[1]));
}

void Deliveries::Insert(DeliveryNumber first, std::vector<Stretch> stretches) {
  if (stretches.empty()) return;
  const auto place = StretchFrom(first);
  for (Stretch& stretch : stretches) stretch.first = std::exchange(first, first + stretch.count);
  queue_.insert(place, std::move_iterator{stretches.begin()}, std::move_iterator{stretches.end()});
}

const Delivery* Deliveries::Find(DeliveryNumber number) const {
  if (IsOld(number)) {
    const auto old = old_.find(number);
    return old == old_.end() ? nullptr : &old->second;
  }
  const auto stretch = StretchFrom(number);
  const bool is_here = stretch != queue_.end() && (stretch->marks >> (number - stretch->first) & 1) != 0;
  return is_here ? &(*stretch)[number - stretch->first] : nullptr;
}

std::optional<DeliveryNumber> Deliveries::LastThrough(DeliveryNumber number) const {
  auto stretch = StretchFrom(number);
  if (stretch != queue_.end()) ++stretch;
  while (stretch != queue_.begin()) {
    --stretch;
    if (const Marks marks = stretch->marks & stretch->MarksThrough(number); marks != 0)
      return stretch->first + (std::bit_width(marks) - 1);
  }
  const auto after = old_.upper_bound(number);
  return after == old_.begin() ? std::nullopt : std::optional(std::prev(after)->first);
}

bool operator==(const Deliveries& a, const Deliveries& b) {
  Deliveries::Iterator ours = a.From({});
  Deliveries::Iterator theirs = b.From({});
  for (; !ours.at_end() && !theirs.at_end(); ++ours, ++theirs) {
    if ((*ours).number != (*theirs).number || (*ours).delivery != (*theirs).delivery) return false;
  }
  return ours.at_end() && theirs.at_end();
}

}  // namespace hitless::mailbox
