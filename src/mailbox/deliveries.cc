#include "mailbox/deliveries.h"

#include "base/assert.h"

namespace hitless::mailbox {

Deliveries::Iterator::Iterator(const Deliveries& all, DeliveryNumber from, DeliveryNumber through)
    : all_(&all), through_(through), page_(all.old_.PageFrom(from)), stretch_(all.StretchFrom(from)) {
  if (page_ != all.old_.pages().end()) {
    old_marks_ = OldDeliveries::MarksFrom(page_, from);
    PassEmptyPages();
  }
  if (stretch_ == all.queue_.end()) return;
  marks_ = stretch_->marks & ~MarksBelow(std::max(from, stretch_->first) - stretch_->first);
  PassEmptyStretches();
}

Deliveries::Iterator& Deliveries::Iterator::operator++() {
  if (is_in_tree()) {
    old_marks_ &= old_marks_ - 1;
    PassEmptyPages();
  } else {
    marks_ &= marks_ - 1;
    PassEmptyStretches();
  }
  return *this;
}

void Deliveries::Iterator::PassEmptyPages() {
  if (old_marks_ == 0 && ++page_ != all_->old_.pages().end()) old_marks_ = page_->second.marks;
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
  old_.Add(number, std::move(delivery));
}

void Deliveries::PushBlanks(DeliveryNumber first, size_t count) {
  for (size_t pushed = 0; pushed < count; pushed += Run::kMostPlaces) {
    if (!blanks_) blanks_ = Run::OfBlanks();
    const auto here = static_cast<uint8_t>(std::min(Run::kMostPlaces, count - pushed));
    queue_.push_back({.run = blanks_, .first = first + pushed, .marks = MarksBelow(here), .count = here});
  }
}

void Deliveries::FillBlank(DeliveryNumber number, Delivery&& delivery) {
  if (IsOld(number)) return old_.Replace(number, std::move(delivery));
  Stretch& stretch = *Writable(StretchFrom(number));
  if (stretch.run == blanks_) stretch.run = Run::OfBlanks();
  stretch.run->Put(stretch.place + (number - stretch.first), std::move(delivery));
}

std::vector<Stretch> Deliveries::Pick(std::span<const DeliveryNumber> numbers) const {
  std::vector<Stretch> picked;
  picked.reserve(std::min(numbers.size(), queue_.size()));
  const size_t old = CountOld(numbers);
  old_.EachOf(numbers.first(old), [&](OldDeliveries::Some some) {
    while (some.marks != 0) picked.push_back(some.TakeStretch());
  });
  EachQueued(numbers.subspan(old), [&](const Stretch& stretch, Marks marks) { picked.push_back(stretch.Only(marks)); });
  return picked;
}

size_t Deliveries::Count(std::span<const DeliveryNumber> numbers, absl::FunctionRef<bool(const Delivery&)> wanted,
                         absl::FunctionRef<Marks(const Stretch&, Marks)> wanted_of) const {
  size_t count = 0;
  const size_t old = CountOld(numbers);
  old_.EachOf(numbers.first(old), [&](const OldDeliveries::Some& some) {
    EachMark(some.marks, [&](size_t index) { count += wanted((*some.page)[index]) ? 1 : 0; });
  });
  EachQueued(numbers.subspan(old),
             [&](const Stretch& stretch, Marks marks) { count += std::popcount(wanted_of(stretch, marks)); });
  return count;
}

size_t Deliveries::CountOld(std::span<const DeliveryNumber> numbers) const {
  return std::ranges::partition_point(numbers, [&](DeliveryNumber number) { return IsOld(number); }) - numbers.begin();
}

// A caller counts its visits to bound its turn, so each stands for only a few deliveries that had to be read.
bool Deliveries::EachOldStretch(DeliveryNumber after, DeliveryNumber through,
                                absl::FunctionRef<bool(const Delivery&)> wanted,
                                absl::FunctionRef<bool(const Stretch&, Marks)> visit) const {
  constexpr int kMostRead = 16;
  for (auto page = old_.PageFrom(after.next()); page != old_.pages().end() && page->first <= through; ++page) {
    const uint64_t within = std::min<uint64_t>(through - page->first, OldDeliveries::kPageSize) + 1;
    for (Marks left = OldDeliveries::MarksFrom(page, after.next()) & MarksBelow(within); left != 0;) {
      OldDeliveries::Some some{page->first, &page->second, 0};
      size_t index = 0;
      for (int read = 0; read < kMostRead && left != 0; ++read, left &= left - 1) {
        index = std::countr_zero(left);
        if (wanted(page->second[index])) some.marks |= Marks{1} << index;
      }
      const bool passes_last = (some.marks >> index & 1) == 0;
      while (some.marks != 0) {
        if (const Stretch stretch = some.TakeStretch(); !visit(stretch, stretch.marks)) return false;
      }
      if (passes_last && !visit({.first = page->first + index, .count = 1}, 0)) return false;
    }
  }
  return true;
}

void Deliveries::EachQueued(std::span<const DeliveryNumber> numbers,
                            absl::FunctionRef<void(const Stretch&, Marks)> visit) const {
  auto number = numbers.begin();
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
      old_.Remove(each);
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
  old_.Add(queue_.front());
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
  if (IsOld(number)) return old_.Find(number);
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
  return old_.LastThrough(number);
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
