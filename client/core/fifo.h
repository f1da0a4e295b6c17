#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace hitless::client {

// A queue in one piece of memory. One that is often empty, as ours are, stays in the cache and allocates nothing.
// It keeps room for `kKeptRoom` items however short it gets.
template <typename T, size_t kKeptRoom = 4096>
class Fifo {
 public:
  void push_back(T item) { items_.push_back(std::move(item)); }
  void Append(std::span<const T> items) { items_.insert(items_.end(), items.begin(), items.end()); }
  // What it leaves behind is destroyed later.
  void pop_front(size_t count = 1) {
    if ((first_ += count) < size()) return;
    items_.erase(items_.begin(), begin());
    first_ = 0;
    if (items_.capacity() > kKeptRoom + 4 * items_.size()) items_.shrink_to_fit();
  }
  void clear() { pop_front(size()); }
  void EraseIf(auto&& condition) { items_.erase(std::remove_if(begin(), end(), condition), end()); }

  auto begin() { return items_.begin() + static_cast<ptrdiff_t>(first_); }
  auto end() { return items_.end(); }
  auto begin() const { return items_.begin() + static_cast<ptrdiff_t>(first_); }
  auto end() const { return items_.end(); }
  T& front() { return items_[first_]; }
  const T& front() const { return items_[first_]; }
  T& back() { return items_.back(); }
  const T* next_place() const { return items_.data() + items_.size(); }
  size_t size() const { return items_.size() - first_; }
  bool empty() const { return size() == 0; }

 private:
  std::vector<T> items_;
  size_t first_ = 0;
};

}  // namespace hitless::client
