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
  payload.block_ = new JoinedBlock{{1, static_cast<uint32_t>(size), true, checksum}, std::move(pieces)};
  return payload;
}

Payload Payload::CopyTogether() const {
  return Build(size(), [&](std::span<uint8_t> whole) {
    auto to = whole.begin();
    for (const Payload& piece : pieces()) to = std::copy(piece.view().begin(), piece.view().end(), to);
  });
}

Payload Payload::CopyInPieces(size_t piece_size) const {
  const auto is_full = [&](const Payload& piece) { return piece.size() == piece_size; };
  const std::span<const Payload> present = pieces();
  if (present.back().size() <= piece_size && std::all_of(present.begin(), present.end() - 1, is_full)) return *this;
  const Payload flat = Flat();
  std::vector<Payload> cut;
  cut.reserve((size() + piece_size - 1) / piece_size);
  for (size_t at = 0; at < size(); at += piece_size) {
    cut.emplace_back(flat.view().subspan(at, std::min(piece_size, size() - at)));
  }
  return Join(std::move(cut));
}

bool operator==(const Payload& a, const Payload& b) {
  const Payload flat_a = a.Flat(), flat_b = b.Flat();
  return std::equal(flat_a.view().begin(), flat_a.view().end(), flat_b.view().begin(), flat_b.view().end());
}

}  // namespace hitless
