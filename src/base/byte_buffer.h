#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <utility>

#include "base/bytes.h"

namespace hitless {

// Bytes that are appended to for every message. A vector would fill each new part with zeros before it is written.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  explicit ByteBuffer(ByteView bytes) { Append(*this, bytes); }
  ByteBuffer(const ByteBuffer& other) : ByteBuffer(ByteView(other)) {}
  ByteBuffer(ByteBuffer&& other) noexcept { swap(other); }
  ByteBuffer& operator=(ByteBuffer other) noexcept {
    swap(other);
    return *this;
  }

  // Makes it `more` bytes longer, and returns where the caller must write them.
  friend uint8_t* Extend(ByteBuffer& buffer, size_t more) {
    if (buffer.size_ + more > buffer.capacity_) buffer.reserve(std::max(buffer.size_ + more, 2 * buffer.capacity_));
    return buffer.data() + std::exchange(buffer.size_, buffer.size_ + more);
  }
  friend void Append(ByteBuffer& to, ByteView from) {
    if (!from.empty()) std::memcpy(Extend(to, from.size()), from.data(), from.size());
  }

  [[gnu::noinline]] void reserve(size_t capacity) {
    if (capacity <= capacity_) return;
    auto larger = std::make_unique_for_overwrite<uint8_t[]>(capacity);
    std::copy(begin(), end(), larger.get());
    bytes_ = std::move(larger);
    capacity_ = capacity;
  }
  void Truncate(size_t size) { size_ = std::min(size_, size); }
  void clear() { size_ = 0; }
  void swap(ByteBuffer& other) noexcept {
    std::swap(bytes_, other.bytes_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

  uint8_t* data() { return bytes_.get(); }
  const uint8_t* data() const { return bytes_.get(); }
  uint8_t* begin() { return data(); }
  uint8_t* end() { return data() + size_; }
  const uint8_t* begin() const { return data(); }
  const uint8_t* end() const { return data() + size_; }
  size_t size() const { return size_; }
  size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }

 private:
  std::unique_ptr<uint8_t[]> bytes_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace hitless
