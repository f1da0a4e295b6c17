#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "base/assert.h"

namespace hitless::sctp {

// A double-ended queue. Unlike std::deque it allocates nothing until used and gives memory back as it drains, which
// matters with two of them in each of 128,000 associations.
template <typename T>
class Ring {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  T& operator[](size_t index) { return slots_[SlotOf(index)]; }
  const T& operator[](size_t index) const { return slots_[SlotOf(index)]; }
  const T& front() const { return (*this)[0]; }
  const T& back() const { return (*this)[size_ - 1]; }

  void PrefetchEnds() const {
    if (slots_.empty()) return;
    for (const size_t index : {size_t{0}, size_t{1}, size_}) {
      const size_t slot = head_ + index;
      __builtin_prefetch(&slots_[slot < slots_.size() ? slot : slot - slots_.size()]);
    }
  }

  void PushBack(T value) {
    MakeRoom();
    ++size_;
    (*this)[size_ - 1] = std::move(value);
  }

  void PushFront(T value) {
    MakeRoom();
    ++size_;
    head_ = (head_ == 0 ? slots_.size() : head_) - 1;
    slots_[head_] = std::move(value);
  }

  T PopFront() {
    T value = std::move((*this)[0]);
    head_ = head_ + 1 == slots_.size() ? 0 : head_ + 1;
    Shrink();
    return value;
  }

  T PopBack() {
    T value = std::move((*this)[size_ - 1]);
    Shrink();
    return value;
  }

  friend bool operator==(const Ring& a, const Ring& b) {
    if (a.size() != b.size()) return false;
    for (size_t i = 0; i < a.size(); ++i) {
      if (a[i] != b[i]) return false;
    }
    return true;
  }

 private:
  static constexpr size_t kKeptSlots = 16;

  size_t SlotOf(size_t index) const {
    HITLESS_ASSERT(index < size_);
    const size_t slot = head_ + index;
    return slot < slots_.size() ? slot : slot - slots_.size();
  }

  // Grows by a quarter, not by doubling: spare slots count against the memory that a full queue may take.
  void MakeRoom() {
    if (size_ == slots_.size()) Resize(size_ + size_ / 4 + 2);
  }

  void Shrink() {
    --size_;
    if (slots_.size() > kKeptSlots && size_ < slots_.size() / 4) Resize(slots_.size() / 2);
  }

  void Resize(size_t slot_count) {
    std::vector<T> slots(slot_count);
    for (size_t i = 0; i < size_; ++i) slots[i] = std::move((*this)[i]);
    slots_ = std::move(slots);
    head_ = 0;
  }

  std::vector<T> slots_;
  size_t head_ = 0;
  size_t size_ = 0;
};

}  // namespace hitless::sctp
