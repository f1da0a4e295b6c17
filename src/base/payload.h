#pragma once

#include <algorithm>
#include <new>
#include <utility>

#include "base/bytes.h"

namespace hitless {

// Immutable bytes, shared by counting. It is one pointer wide and one allocation deep, because a gateway holds
// millions. The count is not atomic: all copies of a payload belong to one thread at a time.
class Payload {
 public:
  Payload() = default;
  explicit Payload(ByteView bytes) {
    if (!bytes.empty()) std::copy(bytes.begin(), bytes.end(), Allocate(bytes.size()).begin());
  }
  Payload(const Payload& other) : block_(other.block_) {
    if (block_) ++block_->references;
  }
  Payload(Payload&& other) noexcept : block_(std::exchange(other.block_, nullptr)) {}
  Payload& operator=(Payload other) noexcept {
    std::swap(block_, other.block_);
    return *this;
  }
  ~Payload() {
    if (block_ && --block_->references == 0) Free(block_);
  }

  // Makes a payload in place: `fill` is handed the `size` bytes to write.
  static Payload Build(size_t size, auto&& fill) {
    Payload payload;
    fill(payload.Allocate(size));
    return payload;
  }

  size_t size() const { return block_ ? block_->size : 0; }
  bool empty() const { return size() == 0; }
  ByteView view() const { return block_ ? ByteView(block_->bytes(), block_->size) : ByteView(); }

  friend bool operator==(const Payload& a, const Payload& b) {
    return std::equal(a.view().begin(), a.view().end(), b.view().begin(), b.view().end());
  }

 private:
  struct Block {
    uint32_t references;
    uint32_t size;
    uint8_t* bytes() { return reinterpret_cast<uint8_t*>(this + 1); }
  };

  std::span<uint8_t> Allocate(size_t size);
  static void Free(Block* block);

  Block* block_ = nullptr;
};

}  // namespace hitless
