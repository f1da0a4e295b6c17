#include "host/wal/parity_blocks.h"

#include <algorithm>

#include "base/codec.h"

namespace hitless::host {

Bytes ParityBlocks::Encode(uint32_t salt, PlaceInWal place, const Parity& parity) {
  Bytes block;
  block.reserve(kDiskBlockSize);
  Encoder{block}(parity, place.segment, place.offset);
  Encoder{block}(Crc32c(block, salt));
  block.resize(kDiskBlockSize);
  return block;
}

ParityBlocks::ParityBlocks(uint32_t salt, ByteView blocks) {
  for (; blocks.size() >= kDiskBlockSize; blocks = blocks.subspan(kDiskBlockSize)) {
    Decoder decoder(blocks.first(kDiskBlockSize));
    Parity parity(0);
    PlaceInWal place;
    decoder(parity, place.segment, place.offset);
    const uint32_t due = Crc32c(blocks.first(kDiskBlockSize - decoder.rest().size()), salt);
    uint32_t checksum = 0;
    decoder(checksum);
    if (!decoder.ok() || checksum != due) continue;
    place_ = place;
    parities_.push_back(std::move(parity));
  }
  std::ranges::sort(parities_, std::greater(), &Parity::size);
}

ParityBlocks::Outcome ParityBlocks::Mend(Bytes& stream) const {
  if (parities_.empty()) return {};
  const size_t read = stream.size();
  const size_t latest = latest_size();
  for (const Parity& parity : parities_) {
    stream.resize(std::max<size_t>(read, parity.size()));
    const Parity::Verdict verdict = parity.Mend(std::span(stream).first(parity.size()));
    if (verdict.is_whole) return {.has_all = parity.size() == latest, .mended_block = verdict.mended_block};
  }
  stream.resize(read);
  // A sync begins only when the one before has ended.
  return {.has_lost = are_both_sound()};
}

}  // namespace hitless::host
