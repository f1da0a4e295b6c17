#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/assert.h"
#include "base/bytes.h"

namespace hitless::sctp {

// A double-ended queue. Unlike std::deque it allocates nothing until used and gives memory back as it drains, down to
// `kKeptSlots`, which matters with two of them in each of 128,000 associations.
template <typename T, size_t kKeptSlots = 16>
class Ring {
 public:
  Ring() = default;
  Ring(Ring&& other) noexcept { *this = std::move(other); }
  Ring& operator=(Ring&& other) noexcept {
    slots_ = std::move(other.slots_);
    capacity_ = std::exchange(other.capacity_, 0);
    head_ = std::exchange(other.head_, 0);
    size_ = std::exchange(other.size_, 0);
    return *this;
  }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  T& operator[](size_t index) { return const_cast<T&>(std::as_const(*this)[index]); }
  const T& operator[](size_t index) const {
    HITLESS_ASSERT(index < size_);
    return slots_[SlotOf(index)];
  }
  const T& front() const { return (*this)[0]; }
  const T& back() const { return (*this)[size_ - 1]; }

  // The index may be size(), for the slot that the next PushBack will take.
  void Prefetch(size_t index) const {
    if (!slots_) return;
    const T* const slot = slots_.get() + SlotOf(index);
    PrefetchForWriting(slot);
    if (kCacheLine % sizeof(T) > sizeof(void*)) PrefetchForWriting(reinterpret_cast<const char*>(slot + 1) - 1);
  }

  void PushBack(T value) { PushBack() = std::move(value); }
  // The caller must assign all of it.
  T& PushBack() {
    MakeRoom();
    return slots_[SlotOf(size_++)];
  }

  void PushFront(T value) {
    MakeRoom();
    ++size_;
    head_ = (head_ == 0 ? capacity_ : head_) - 1;
    slots_[head_] = std::move(value);
  }

  T PopFront() {
    T value = std::move((*this)[0]);
    head_ = SlotOf(1);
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
  size_t SlotOf(size_t index) const {
    const size_t slot = head_ + index;
    return slot < capacity_ ? slot : slot - capacity_;
  }

  // Grows by a quarter, not by doubling: spare slots count against the memory that a full queue may take.
  void MakeRoom() {
    if (size_ == capacity_) Resize(size_ + size_ / 4 + 2);
  }

  // An empty ring starts again at its first slot, so one that is mostly short stays within a cache line or two.
  void Shrink() {
    head_ = --size_ == 0 ? 0 : head_;
    if (capacity_ > kKeptSlots && size_ < capacity_ / 4) Resize(capacity_ / 2);
  }

  [[gnu::noinline]] void Resize(size_t capacity) {
    HITLESS_ASSERT(capacity <= UINT32_MAX);
    auto slots = std::make_unique<T[]>(capacity);
    for (size_t i = 0; i < size_; ++i) slots[i] = std::move((*this)[i]);
    slots_ = std::move(slots);
    capacity_ = capacity;
    head_ = 0;
  }

  std::unique_ptr<T[]> slots_;
  uint32_t capacity_ = 0;
  uint32_t head_ = 0;
  uint32_t size_ = 0;
};

}  // namespace hitless::sctp
