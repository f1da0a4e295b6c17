#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>

#include "mailbox/old_deliveries.h"

namespace hitless::mailbox {

// A mailbox's deliveries, by their numbers. They lie in a queue of stretches that leaves no number out, and to remove
// one only clears its mark. A delivery that stays long after its neighbours would keep their run from being freed, so
// it is copied into a tree, OldDeliveries. See journal/runs.md.
class Deliveries {
  using Queue = std::deque<Stretch>;

 public:
  // That a mailbox's cursor has passed. With workers, most have some deliveries left for a few milliseconds.
  static constexpr size_t kMostStretchesPassed = 2048;

  struct Entry {
    DeliveryNumber number;
    const Delivery& delivery;
  };

  class Iterator {
   public:
    Entry operator*() const {
      if (is_in_tree()) {
        const auto index = static_cast<size_t>(std::countr_zero(old_marks_));
        return {page_->first + index, page_->second[index]};
      }
      const auto index = static_cast<size_t>(std::countr_zero(marks_));
      return {stretch_->first + index, (*stretch_)[index]};
    }
    Iterator& operator++();
    bool at_end() const { return (!is_in_tree() && marks_ == 0) || (**this).number > through_; }
    bool operator==(std::default_sentinel_t) const { return at_end(); }
    Iterator begin() const { return *this; }
    static std::default_sentinel_t end() { return {}; }

   private:
    friend class Deliveries;
    Iterator(const Deliveries& all, DeliveryNumber from, DeliveryNumber through);

    bool is_in_tree() const { return old_marks_ != 0; }
    void PassEmptyPages();
    void PassEmptyStretches();

    const Deliveries* all_;
    DeliveryNumber through_;
    OldDeliveries::Pages::const_iterator page_;
    Marks old_marks_ = 0;
    Queue::const_iterator stretch_;
    Marks marks_ = 0;  // Both are those that are yet to be visited there.
  };

  // Each of these adjoins the queue.
  const Delivery& PushBack(DeliveryNumber number, Delivery&& delivery, uint32_t seats) {
    return back_.PushBack(queue_, number, std::move(delivery), seats);
  }
  const Delivery& PushFront(DeliveryNumber number, Delivery&& delivery) {
    return front_.PushFront(queue_, number, std::move(delivery));
  }
  void PushBack(Stretch&& stretch) { queue_.push_back(std::move(stretch)); }
  void PushFront(Stretch&& stretch) { queue_.push_front(std::move(stretch)); }
  // One that lies before the cursor, and is not here yet.
  void AddOld(DeliveryNumber number, Delivery&& delivery);
  // Takes the time of a stretch for each 64.
  void PushBlanks(DeliveryNumber first, size_t count);
  void FillBlank(DeliveryNumber number, Delivery&& delivery);

  // Those of these ascending numbers that are here.
  std::vector<Stretch> Pick(std::span<const DeliveryNumber> numbers) const;
  // How many of them are `wanted`. Of a stretch, `wanted_of` says that without reading the deliveries.
  size_t Count(std::span<const DeliveryNumber> numbers, absl::FunctionRef<bool(const Delivery&)> wanted,
               absl::FunctionRef<Marks(const Stretch&, Marks)> wanted_of) const;
  void Remove(std::span<const Stretch> picked);
  void OnCursorMoved(DeliveryNumber cursor);

  // These three are for ranges that have not been offered, and so have no gaps. CloseUp renumbers what follows a cut.
  std::vector<Stretch> Cut(DeliveryNumber first, DeliveryNumber last);
  void CloseUp(DeliveryNumber first, DeliveryNumber last);
  // Those ascending numbers become `first` and the next, and all that they pass moves back.
  void MoveForward(DeliveryNumber first, std::span<const DeliveryNumber> numbers, uint32_t seats);

  const Delivery* Find(DeliveryNumber number) const;
  std::optional<DeliveryNumber> LastThrough(DeliveryNumber number) const;
  Iterator From(DeliveryNumber from, DeliveryNumber through = {UINT64_MAX}) const { return {*this, from, through}; }
  // Calls `visit` with each stretch in that range, and its marks there, while that returns true. Then it returns true
  // itself. Of the tree's deliveries, only those that are `wanted` have a mark.
  bool EachStretch(DeliveryNumber after, DeliveryNumber through, auto&& wanted, auto&& visit) const;

  friend bool operator==(const Deliveries& a, const Deliveries& b);

 private:
  // The first that reaches that far.
  Queue::const_iterator StretchFrom(DeliveryNumber number) const { return StretchFrom(number, queue_.begin()); }
  Queue::const_iterator StretchFrom(DeliveryNumber number, Queue::const_iterator near) const;
  Queue::iterator Writable(Queue::const_iterator stretch) { return queue_.begin() + (stretch - queue_.begin()); }
  bool IsOld(DeliveryNumber number) const { return queue_.empty() || number < queue_.front().first; }
  // How many of the ascending numbers lie before the queue.
  size_t CountOld(std::span<const DeliveryNumber> numbers) const;
  // Visits the others, without a reference to each run, whose count other threads write.
  void EachQueued(std::span<const DeliveryNumber> numbers, absl::FunctionRef<void(const Stretch&, Marks)> visit) const;
  bool EachOldStretch(DeliveryNumber after, DeliveryNumber through, absl::FunctionRef<bool(const Delivery&)> wanted,
                      absl::FunctionRef<bool(const Stretch&, Marks)> visit) const;
  void SplitBefore(DeliveryNumber number);
  void MoveFirstToTree();
  void Insert(DeliveryNumber first, std::vector<Stretch> stretches);  // into a gap of their size

  OldDeliveries old_;  // all before the queue
  Queue queue_;
  RunWriter back_;
  RunWriter front_;
  std::shared_ptr<Run> blanks_;      // of every stretch in which none has been filled
  std::array<RunWriter, 2> parted_;  // for those of a stretch that stay, and those that move forward
};

bool Deliveries::EachStretch(DeliveryNumber after, DeliveryNumber through, auto&& wanted, auto&& visit) const {
  if (IsOld(after.next()) && !EachOldStretch(after, through, wanted, visit)) return false;
  // The shards have written each run on other cores.
  constexpr ptrdiff_t kAhead = 4;
  auto stretch = StretchFrom(after.next());
  for (auto ahead = stretch; stretch != queue_.end() && stretch->first <= through; ++stretch) {
    for (; ahead != queue_.end() && ahead - stretch < kAhead && ahead->first <= through; ++ahead) ahead->Prefetch();
    if (!visit(*stretch, stretch->marks & stretch->MarksThrough(through) & ~stretch->MarksThrough(after))) return false;
  }
  return true;
}

// The deliveries that a mailbox's cursor has passed and left. It is valid until the mailbox changes.
class DeliveriesAside {
 public:
  DeliveriesAside(const Deliveries& all, DeliveryNumber cursor, size_t size)
      : all_(all), cursor_(cursor), size_(size) {}

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const Delivery* Find(DeliveryNumber number) const { return number <= cursor_ ? all_.Find(number) : nullptr; }
  bool contains(DeliveryNumber number) const { return Find(number) != nullptr; }
  Deliveries::Iterator From(DeliveryNumber number) const { return all_.From(number, cursor_); }
  Deliveries::Iterator begin() const { return From({}); }
  static std::default_sentinel_t end() { return {}; }
  std::optional<DeliveryNumber> FirstFrom(DeliveryNumber number) const {
    const Deliveries::Iterator first = From(number);
    return first.at_end() ? std::nullopt : std::optional((*first).number);
  }
  std::optional<DeliveryNumber> LastThrough(DeliveryNumber number) const {
    return all_.LastThrough(std::min(number, cursor_));
  }

 private:
  const Deliveries& all_;
  DeliveryNumber cursor_;
  size_t size_;
};

}  // namespace hitless::mailbox
