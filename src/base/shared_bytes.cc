#include "base/shared_bytes.h"

#include <algorithm>
#include <array>
#include <mutex>

#include "base/assert.h"

namespace hitless {
namespace {

constexpr size_t kSharedBlockSize = 64 * kKiB - kCacheLine;  // With its count, it fills one of the allocator's sizes.
constexpr size_t kLargestInCommonBlock = kSharedBlockSize / 8;
constexpr size_t kSmallestShared = kKiB;

// Keeps the common blocks for their next use. Each is freed by another thread than made it, and at that size the
// allocator would merge it with its neighbours and split it off again, under a lock.
template <typename Block>
struct Recycler {
  using value_type = Block;

  Recycler() = default;
  template <typename Other>
  explicit Recycler(const Recycler<Other>& /*other*/) {}
  friend bool operator==(Recycler /*one*/, Recycler /*other*/) { return true; }

  static Block* allocate(size_t /*one*/) {
    if (const std::lock_guard lock(mutex); count > 0) return spares[--count];
    return std::allocator<Block>().allocate(1);
  }
  static void deallocate(Block* block, size_t /*one*/) {
    if (const std::lock_guard lock(mutex); count < spares.size()) return void(spares[count++] = block);
    std::allocator<Block>().deallocate(block, 1);
  }

  static inline std::mutex mutex;
  static inline std::array<Block*, 128> spares;
  static inline size_t count = 0;
};

struct CommonBlock {
  CommonBlock() {}  // NOLINT(*-member-init, *-equals-default): its bytes are not cleared
  std::array<uint8_t, kSharedBlockSize> bytes;
};

// Returns its bytes, which are not cleared.
std::span<uint8_t> AllocateBlock(size_t size, std::shared_ptr<const void>& block) {
  const auto made = std::make_shared_for_overwrite<uint8_t[]>(size);  // NOLINT(*-avoid-c-arrays)
  block = made;
  return {made.get(), size};
}

}  // namespace

std::span<uint8_t> SharedBytes::Borrow(size_t size, std::shared_ptr<const void>& block) {
  if (size < kSharedBlockSize / 4 || size > kSharedBlockSize) return AllocateBlock(size, block);
  auto common = std::allocate_shared<CommonBlock>(Recycler<CommonBlock>());
  const std::span<uint8_t> room = std::span(common->bytes).first(size);
  block = std::move(common);
  return room;
}

uint8_t* SharedBytes::AddPiece(size_t size) {
  if (size == 0) return room_.data();
  size_ += size;
  Piece& piece = pieces_.emplace_back();
  ends_at_room_ = size <= std::max(room_.size(), kLargestInCommonBlock);
  if (!ends_at_room_) {
    const std::span<uint8_t> own = AllocateBlock(size, piece.block);
    piece.bytes = own;
    return own.data();
  }
  if (size > room_.size()) room_ = Borrow(kSharedBlockSize, block_);
  ClaimLines(0, kClaimedAhead);  // What an earlier piece has claimed may have left the cache.
  piece = {block_, room_.first(size)};
  return TakeRoom(size);
}

void Append(SharedBytes& to, const SharedBytes& from) {
  for (const SharedBytes::Piece& piece : from.pieces()) {
    const bool continues = !to.empty() && to.pieces_.back().block == piece.block &&
                           std::to_address(to.pieces_.back().bytes.end()) == piece.bytes.data();
    if (continues) {
      to.LengthenLastPiece(piece.bytes.size());
    } else if (piece.bytes.size() < kSmallestShared) {
      Append(to, piece.bytes);
    } else {
      to.pieces_.push_back(piece);
      to.size_ += piece.bytes.size();
      to.ends_at_room_ = false;
    }
  }
}

SharedBytes SharedBytes::Take() {
  SharedBytes content;
  content.pieces_.swap(pieces_);
  content.popped_ = std::exchange(popped_, 0);
  content.size_ = std::exchange(size_, 0);
  ends_at_room_ = false;
  return content;
}

void SharedBytes::Pop(size_t size) {
  HITLESS_ASSERT(size <= size_);
  size_ -= size;
  if (empty()) {
    pieces_.clear();
    popped_ = 0;
    ends_at_room_ = false;
    return;
  }
  while (size >= front().size()) size -= std::exchange(pieces_[popped_++], {}).bytes.size();
  pieces_[popped_].bytes = front().subspan(size);
}

ByteView SharedBytes::PopInto(std::span<uint8_t> space) {
  size_t filled = 0;
  while (!empty() && filled < space.size()) {
    const size_t size = std::min(front().size(), space.size() - filled);
    std::memcpy(&space[filled], front().data(), size);
    Pop(size);
    filled += size;
  }
  return space.first(filled);
}

Bytes SharedBytes::Flat() const {
  Bytes flat;
  flat.reserve(size_);
  for (const Piece& piece : pieces()) Append(flat, piece.bytes);
  return flat;
}

void SharedBytes::swap(SharedBytes& other) noexcept {
  std::swap(pieces_, other.pieces_);
  std::swap(popped_, other.popped_);
  std::swap(size_, other.size_);
  std::swap(block_, other.block_);
  std::swap(room_, other.room_);
  std::swap(ends_at_room_, other.ends_at_room_);
}

}  // namespace hitless
