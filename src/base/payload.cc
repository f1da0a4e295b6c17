#include "base/payload.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace hitless {

void Payload::Free(Block* block) {
  if (block->joined) return delete static_cast<JoinedBlock*>(block);
  Allocator().deallocate(reinterpret_cast<uint8_t*>(block), sizeof(Block) + block->size);
}

// Not a CRC: all messages of one length that end in their own CRC would have the same.
void Payload::TakeChecksum() const {
  if (joined()) {
    XXH3_state_t state{};
    XXH3_64bits_reset(&state);
    for (const Payload& piece : pieces()) XXH3_64bits_update(&state, piece.view().data(), piece.size());
    block_->checksum = static_cast<uint32_t>(XXH3_64bits_digest(&state));
  } else {
    block_->checksum = static_cast<uint32_t>(XXH3_64bits(block_->bytes(), size()));
  }
  block_->has_checksum = true;
}

Payload Payload::Join(std::vector<Payload> pieces) {
  size_t size = 0;
  for (const Payload& piece : pieces) size += piece.size();
  Payload payload;
  payload.block_ = new JoinedBlock{{1, static_cast<uint32_t>(size), true}, 0, std::move(pieces)};
  return payload;
}

Payload Payload::CopyTogether() const {
  return Build(size(), [&](std::span<uint8_t> whole) {
    auto to = whole.begin();
    for (const Payload& piece : pieces()) to = std::copy(piece.view().begin(), piece.view().end(), to);
  });
}

Payload Payload::CopyInPieces(size_t piece_size) const {
  if (joined() && static_cast<const JoinedBlock*>(block_)->piece_size == piece_size) return *this;
  const Payload flat = Flat();
  std::vector<Payload> cut;
  cut.reserve((size() + piece_size - 1) / piece_size);
  for (size_t at = 0; at < size(); at += piece_size) {
    cut.emplace_back(flat.view().subspan(at, std::min(piece_size, size() - at)));
  }
  Payload payload;
  payload.block_ = new JoinedBlock{{1, block_->size, true, block_->has_checksum, block_->checksum},
                                   static_cast<uint32_t>(piece_size),
                                   std::move(cut)};
  return payload;
}

bool operator==(const Payload& a, const Payload& b) {
  const Payload flat_a = a.Flat(), flat_b = b.Flat();
  return std::equal(flat_a.view().begin(), flat_a.view().end(), flat_b.view().begin(), flat_b.view().end());
}

}  // namespace hitless
