#include "base/payload.h"

namespace hitless {

std::span<uint8_t> Payload::Allocate(size_t size) {
  block_ = new (::operator new(sizeof(Block) + size)) Block{.references = 1, .size = static_cast<uint32_t>(size)};
  return {block_->bytes(), size};
}

void Payload::Free(Block* block) { ::operator delete(block); }

}  // namespace hitless
