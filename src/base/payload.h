#pragma once

#include <algorithm>
#include <new>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace hitless {

// Immutable bytes, shared by counting. It is one pointer wide and, unless joined, one allocation deep, because a
// gateway holds millions. The count is not atomic: all copies of a payload belong to one thread at a time.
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

  // Makes a payload of others, which are shared and not copied.
  static Payload Join(std::vector<Payload> pieces);
  // The same bytes in one allocation of their own.
  Payload Copy() const;

  size_t size() const { return block_ ? block_->size : 0; }
  bool empty() const { return size() == 0; }
  // Costs a joined payload one copy, the first time. ForEachPiece does not.
  ByteView view() const {
    if (!block_) return {};
    return block_->joined ? Flatten() : ByteView(block_->bytes(), block_->size);
  }
  void ForEachPiece(auto&& take) const {
    if (!block_) return;
    if (!block_->joined) return take(view());
    for (const Payload& piece : pieces()) take(piece.view());
  }

  friend bool operator==(const Payload& a, const Payload& b) {
    return std::equal(a.view().begin(), a.view().end(), b.view().begin(), b.view().end());
  }

 private:
  struct Block {
    uint32_t references;
    uint32_t size : 31;
    uint32_t joined : 1;
    uint8_t* bytes() { return reinterpret_cast<uint8_t*>(this + 1); }
  };

  struct JoinedBlock;

  std::span<uint8_t> Allocate(size_t size);
  std::vector<Payload>& pieces() const;
  ByteView Flatten() const;
  static void Free(Block* block);

  Block* block_ = nullptr;
};

}  // namespace hitless
