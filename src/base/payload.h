#pragma once

#include <algorithm>
#include <atomic>
#include <cstring>
#include <memory>
#include <utility>
#include <vector>

#include "base/assert.h"
#include "base/bytes.h"

namespace hitless {

// Immutable bytes, shared by counting. It is one pointer wide and, unless joined, one allocation deep, because a
// gateway holds millions. Its copies may belong to different threads, and the last one is freed without an atomic step.
//
// Each piece keeps a checksum from its making, and its bytes are checked whenever they are read. One flipped bit is put
// right. Wider damage ends the process, so that the mate's copy or the WAL's takes the place of ours. See
// journal/payload-checksums.md.
class Payload {
 public:
  Payload() = default;
  explicit Payload(ByteView bytes);
  Payload(const Payload& other) : block_(other.block_) {
    if (block_) block_->references.fetch_add(1, std::memory_order_relaxed);
  }
  Payload(Payload&& other) noexcept : block_(std::exchange(other.block_, nullptr)) {}
  Payload& operator=(Payload other) noexcept {
    std::swap(block_, other.block_);
    return *this;
  }
  ~Payload() {
    if (block_ && (block_->references.load(std::memory_order_acquire) == 1 || --block_->references == 0)) Free(block_);
  }

  // Makes a payload in place: `fill` is handed the `size` bytes to write.
  static Payload Build(size_t size, auto&& fill) {
    Payload payload;
    const std::span<uint8_t> bytes = payload.Allocate(size);
    fill(bytes);
    payload.block_->checksum = ChecksumOfBytes(bytes);
    return payload;
  }

  // Makes a payload of others that are neither empty nor joined. They are shared, not copied.
  static Payload Join(std::vector<Payload> pieces);
  // The same bytes in one piece, or in pieces of `piece_size` and a last one that may be shorter.
  Payload Flat() const { return joined() ? CopyTogether() : *this; }
  Payload Cut(size_t piece_size) const { return size() <= piece_size ? Flat() : CopyInPieces(piece_size); }

  size_t size() const { return block_ ? block_->size : 0; }
  bool empty() const { return size() == 0; }
  // Of all its bytes, however they are cut. Only a rejoin needs that of a joined one, so it is taken when first asked
  // for.
  uint32_t checksum() const {
    if (joined() && !static_cast<const JoinedBlock*>(block_)->has_checksum) TakeChecksum();
    return block_ ? block_->checksum : 0;
  }
  bool joined() const { return block_ && block_->joined; }
  ByteView view() const {
    HITLESS_ASSERT(!joined());
    if (!block_) return {};
    const ByteView bytes(block_->bytes(), block_->size);
    if (ChecksumOfBytes(bytes) != block_->checksum) [[unlikely]]
      RepairOrAbort();
    return bytes;
  }
  // Without the check, for one that this thread has only just made.
  ByteView fresh_view() const { return block_ && !joined() ? ByteView(block_->bytes(), block_->size) : view(); }
  std::span<const Payload> pieces() const {
    if (joined()) return static_cast<const JoinedBlock*>(block_)->pieces;
    return {this, block_ ? 1u : 0u};
  }
  // These ask the cache for its size and count, and for its bytes, of which the caller expects `size`.
  void Prefetch() const { PrefetchLine(block_); }
  void PrefetchCount() const { PrefetchForWriting(block_); }
  void PrefetchBytes(size_t size = 250) const { PrefetchBlock(block_, size); }
  // For one that is freed between the making of others: the allocator hands its block out next.
  void PrefetchForReuse() const;

  // How many flipped bits this process has put right.
  static uint64_t repairs();

  // What each piece takes beside its bytes.
  static constexpr size_t kHeaderSize = 12;

  friend bool operator==(const Payload& a, const Payload& b);

 private:
  using Allocator = std::allocator<uint8_t>;

  struct Block {
    std::atomic<uint32_t> references;
    uint32_t size : 31;
    uint32_t joined : 1;
    uint32_t checksum;
    uint8_t* bytes() { return reinterpret_cast<uint8_t*>(this + 1); }
  };
  static_assert(sizeof(Block) == kHeaderSize);
  struct JoinedBlock : Block {
    uint32_t piece_size;  // if it was cut
    std::vector<Payload> pieces;
    bool has_checksum = false;
  };

  std::span<uint8_t> Allocate(size_t size) {
    block_ = new (Allocator().allocate(sizeof(Block) + size)) Block{1, static_cast<uint32_t>(size), false};
    return {block_->bytes(), size};
  }
  static void PrefetchBlock(const Block* block, size_t size) {
    constexpr size_t kMost = 1024;  // The processor follows a longer run by itself.
    const auto start = reinterpret_cast<uintptr_t>(block);
    for (uintptr_t line = start & -kCacheLine; line < start + sizeof(Block) + std::min(size, kMost);
         line += kCacheLine) {
      PrefetchLine(reinterpret_cast<const void*>(line));
    }
  }
  static uint32_t ChecksumOfBytes(ByteView bytes);
  void TakeChecksum() const;
  [[gnu::cold]] void RepairOrAbort() const;
  Payload CopyTogether() const;
  Payload CopyInPieces(size_t piece_size) const;
  static void Free(Block* block);

  Block* block_ = nullptr;
};

}  // namespace hitless
