#include "base/payload.h"

namespace hitless {

struct Payload::JoinedBlock : Block {
  std::vector<Payload> pieces;
};

std::span<uint8_t> Payload::Allocate(size_t size) {
  block_ = new (::operator new(sizeof(Block) + size)) Block{1, static_cast<uint32_t>(size), false};
  return {block_->bytes(), size};
}

void Payload::Free(Block* block) { block->joined ? delete static_cast<JoinedBlock*>(block) : ::operator delete(block); }

Payload Payload::Join(std::vector<Payload> pieces) {
  std::erase_if(pieces, [](const Payload& piece) { return piece.empty(); });
  size_t size = 0;
  for (const Payload& piece : pieces) size += piece.size();
  Payload payload;
  if (size > 0) payload.block_ = new JoinedBlock{{1, static_cast<uint32_t>(size), true}, std::move(pieces)};
  return payload;
}

std::vector<Payload>& Payload::pieces() const { return static_cast<JoinedBlock*>(block_)->pieces; }

ByteView Payload::Flatten() const {
  if (pieces().size() > 1) pieces() = {Copy()};
  return pieces().front().view();
}

Payload Payload::Copy() const {
  return Build(size(), [&](std::span<uint8_t> whole) {
    auto to = whole.begin();
    ForEachPiece([&](ByteView piece) { to = std::copy(piece.begin(), piece.end(), to); });
  });
}

}  // namespace hitless
