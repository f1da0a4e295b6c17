#pragma once

#include "base/bytes.h"

// With thousands of associations, each is cold when its packet comes, and the engine's time goes on waiting for memory,
// one pointer after another. So it looks ahead over a few dozen, one step for all of them before the next, and the
// waits overlap. Nothing that it does depends on this.
namespace hitless::sctp {

inline constexpr size_t kLookAhead = 32;

// The objects that one step has found for the next.
template <typename T>
class LookAhead {
 public:
  // Returns false, and does nothing, for none, for one more than fit, and for the same as the last.
  bool Add(T* object) {
    if (!object || size_ == kLookAhead || object == last_) return false;
    objects_[size_++] = last_ = object;
    return true;
  }
  T* const* begin() const { return objects_; }
  T* const* end() const { return objects_ + size_; }

 private:
  T* objects_[kLookAhead];
  T* last_ = nullptr;
  size_t size_ = 0;
};

// As integers, since the compiler does not find the difference of two pointers to members to be constant.
[[gnu::always_inline]] inline size_t BytesBetween(const void* first, const void* end) {
  return reinterpret_cast<uintptr_t>(end) - reinterpret_cast<uintptr_t>(first);
}

// Asks the cache for the members of one object from `first` up to, and without, `end`.
[[gnu::always_inline]] inline void PrefetchMembers(const void* first, const void* end) {
  const char* const bytes = static_cast<const char*>(first);
  const size_t size = BytesBetween(first, end);
#pragma GCC unroll 16
  for (size_t offset = 0; offset < size; offset += kCacheLine) PrefetchLine(bytes + offset);
  PrefetchLine(bytes + size - 1);
}

// The same for members of which some will be written. The shard may have run on another core last.
[[gnu::always_inline]] inline void ClaimMembers(const void* first, const void* end) {
  const char* const bytes = static_cast<const char*>(first);
  const size_t size = BytesBetween(first, end);
#pragma GCC unroll 16
  for (size_t offset = 0; offset < size; offset += kCacheLine) PrefetchForWriting(bytes + offset);
  PrefetchForWriting(bytes + size - 1);
}

// For a list that another thread reads, and whose memory is used again: that thread's cache has what lies ahead.
template <typename T>
void PushForOtherThread(std::vector<T>& list, std::type_identity_t<T> element) {
  constexpr size_t kAhead = 16 * kCacheLine;
  if (list.empty() && list.capacity() > 0)
    ClaimMembers(list.data(), list.data() + std::min(list.capacity(), kAhead / sizeof(T)));
  list.push_back(std::move(element));
  const auto end = reinterpret_cast<uintptr_t>(list.data() + list.size());
  for (size_t at = 0; at < sizeof(T); at += kCacheLine) PrefetchForWriting(reinterpret_cast<void*>(end + kAhead + at));
}

// For the thread that reads it.
void PrefetchAll(const auto& list) {
  if (!list.empty()) PrefetchMembers(list.data(), list.data() + list.size());
}

}  // namespace hitless::sctp
