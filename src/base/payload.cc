#include "base/payload.h"

namespace hitless {

std::span<uint8_t> Payload::Allocate(size_t size, uint32_t checksum) {
  block_ = new (::operator new(sizeof(Block) + size)) Block{1, static_cast<uint32_t>(size), false, checksum};
  return {block_->bytes(), size};
}

void Payload::Free(Block* block) { block->joined ? delete static_cast<JoinedBlock*>(block) : ::operator delete(block); }

Payload Payload::Join(std::vector<Payload> pieces) {
  size_t size = 0;
  uint32_t checksum = 0;
  for (const Payload& piece : pieces) {
    size += piece.size();
    checksum = Crc32c(piece.view(), checksum);
  }
  Payload payload;
  payload.block_ = new JoinedBlock{{1, static_cast<uint32_t>(size), true, checksum}, 0, std::move(pieces)};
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
  payload.block_ =
      new JoinedBlock{{1, block_->size, true, checksum()}, static_cast<uint32_t>(piece_size), std::move(cut)};
  return payload;
}

bool operator==(const Payload& a, const Payload& b) {
  const Payload flat_a = a.Flat(), flat_b = b.Flat();
  return std::equal(flat_a.view().begin(), flat_a.view().end(), flat_b.view().begin(), flat_b.view().end());
}

}  // namespace hitless
