#include "base/payload.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // The same functions, with the widest vectors that the processor has.
#endif

#include <atomic>
#include <bit>

#include "base/wide_vectors.h"

namespace hitless {
namespace {

// The time to repair grows with the square of the size. Whatever is held for long is in pieces of at most a packet.
constexpr size_t kLargestToRepair = 9216;

std::atomic<uint64_t> repair_count = 0;

void ClaimBlock(const void* block, size_t size) {
  const auto start = reinterpret_cast<uintptr_t>(block);
  for (uintptr_t line = start & -kCacheLine; line < start + std::min(size, kKiB); line += kCacheLine)
    PrefetchForWriting(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

// A hash waits until all earlier stores have left the core, and a free block is cold. So the hash goes before the copy,
// and the block that the allocator will hand out next is fetched now. See journal/work-for-each-message.md.
Payload::Payload(ByteView bytes) {
  if (bytes.empty()) return;
  const uint32_t checksum = ChecksumOfBytes(bytes);
  std::memcpy(Allocate(bytes.size()).data(), bytes.data(), bytes.size());
  block_->checksum = checksum;
  const size_t size = sizeof(Block) + bytes.size();
  uint8_t* const next = Allocator().allocate(size);
  ClaimBlock(next, size);
  Allocator().deallocate(next, size);
}

void Payload::PrefetchForReuse() const {
  if (block_ && !block_->joined) ClaimBlock(block_, sizeof(Block) + block_->size);
}

void Payload::Free(Block* block) {
  if (block->joined) return delete static_cast<JoinedBlock*>(block);
  Allocator().deallocate(reinterpret_cast<uint8_t*>(block), sizeof(Block) + block->size);
}

// Not a CRC: all messages of one length that end in their own CRC would have the same.
uint32_t Payload::ChecksumOfBytes(ByteView bytes) {
  return static_cast<uint32_t>(AfterWideVectors(XXH3_64bits(bytes.data(), bytes.size())));
}

void Payload::TakeChecksum() const {
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  for (const Payload& piece : pieces()) AfterWideVectors(XXH3_64bits_update(&state, piece.view().data(), piece.size()));
  block_->checksum = static_cast<uint32_t>(XXH3_64bits_digest(&state));
  static_cast<JoinedBlock*>(block_)->has_checksum = true;
}

// It tries each bit in turn. Wider damage to n bytes passes for one bit with a chance of 8n in 2^32.
void Payload::RepairOrAbort() const {
  Bytes bytes(block_->bytes(), block_->bytes() + block_->size);  // Another thread may be reading ours.
  const uint32_t found = ChecksumOfBytes(bytes);
  if (std::has_single_bit(found ^ block_->checksum)) block_->checksum = found;
  bool is_whole = found == block_->checksum;
  for (size_t bit = 0; !is_whole && bytes.size() <= kLargestToRepair && bit < 8 * bytes.size(); ++bit) {
    bytes[bit / 8] ^= 1 << bit % 8;
    is_whole = ChecksumOfBytes(bytes) == block_->checksum;
    if (!is_whole) bytes[bit / 8] ^= 1 << bit % 8;
  }
  const AssertionsThrow never(false);  // To end the association would not do: the message has been confirmed.
  HITLESS_ASSERT(is_whole && "a held message is as it arrived; test this machine's memory");
  std::ranges::copy(bytes, block_->bytes());
  ++repair_count;
}

uint64_t Payload::repairs() { return repair_count.load(std::memory_order_relaxed); }

Payload Payload::Join(std::vector<Payload> pieces) {
  size_t size = 0;
  for (const Payload& piece : pieces) size += piece.size();
  Payload payload;
  payload.block_ = new JoinedBlock{{1, static_cast<uint32_t>(size), true}, 0, std::move(pieces)};
  return payload;
}

Payload Payload::CopyTogether() const {
  return Build(size(), [&](std::span<uint8_t> whole) {
    uint8_t* to = whole.data();
    for (const Payload& piece : pieces()) to = std::copy_n(piece.view().data(), piece.size(), to);
  });
}

Payload Payload::CopyInPieces(size_t piece_size) const {
  if (joined() && static_cast<const JoinedBlock*>(block_)->piece_size == piece_size) return *this;
  const Payload flat = Flat();
  const ByteView bytes = flat.view();
  std::vector<Payload> cut;
  cut.reserve((size() + piece_size - 1) / piece_size);
  for (size_t at = 0; at < size(); at += piece_size) {
    cut.emplace_back(bytes.subspan(at, std::min(piece_size, size() - at)));
  }
  Payload payload;
  const bool has_checksum = !joined() || static_cast<const JoinedBlock*>(block_)->has_checksum;
  payload.block_ = new JoinedBlock{
      {1, block_->size, true, block_->checksum}, static_cast<uint32_t>(piece_size), std::move(cut), has_checksum};
  return payload;
}

bool operator==(const Payload& a, const Payload& b) {
  const Payload flat_a = a.Flat(), flat_b = b.Flat();
  return std::ranges::equal(flat_a.view(), flat_b.view());
}

}  // namespace hitless
