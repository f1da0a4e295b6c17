#include "host/wal/parity_blocks.h"

#include <algorithm>

#include "base/codec.h"

namespace hitless::host {

Bytes ParityBlocks::Encode(uint32_t salt, const Label& label, const Parity& parity) {
  Bytes block;
  block.reserve(kDiskBlockSize);
  Encoder{block}(parity, label.place.segment, label.place.offset);
  Encoder{block}(Crc32c(block, salt));
  Encoder{block}(label.is_primed);
  Encoder{block}(Crc32c(block, salt));
  block.resize(kDiskBlockSize);
  return block;
}

ParityBlocks::ParityBlocks(uint32_t salt, ByteView blocks) {
  for (; blocks.size() >= kDiskBlockSize; blocks = blocks.subspan(kDiskBlockSize)) {
    Decoder decoder(blocks.first(kDiskBlockSize));
    Parity parity(0);
    Label label;
    const auto is_sound_so_far = [&] {
      const uint32_t due = Crc32c(blocks.first(kDiskBlockSize - decoder.rest().size()), salt);
      uint32_t checksum = 0;
      decoder(checksum);
      return decoder.ok() && checksum == due;
    };
    decoder(parity, label.place.segment, label.place.offset);
    if (!is_sound_so_far()) continue;
    decoder(label.is_primed);
    label_ = is_sound_so_far() ? label : Label{label.place};
    parities_.push_back(std::move(parity));
  }
  std::ranges::sort(parities_, std::greater(), &Parity::size);
}

// The older parity is met, or the only one.
bool ParityBlocks::HasLostLastSync(const Outcome& outcome, Sectors sectors_from) const {
  if (!label_->is_primed) return false;
  const std::span<const Sector> rest = sectors_from(parities_.back().size());
  const auto untouched = std::ranges::find(rest, Sector::kUntouched);
  // The parity that is lost may have been the latest.
  if (!are_both_sound()) return std::find(rest.begin(), untouched, Sector::kStrange) != untouched;
  return !outcome.has_all && untouched > sectors_from(latest_size() - 1).begin();
}

ParityBlocks::Outcome ParityBlocks::Mend(Bytes& stream, Sectors sectors_from) const {
  if (parities_.empty()) return {};
  const size_t read = stream.size();
  const size_t latest = latest_size();
  for (const Parity& parity : parities_) {
    stream.resize(std::max<size_t>(read, parity.size()));
    const Parity::Repair repair = parity.Mend(std::span(stream).first(parity.size()));
    if (!repair.is_whole) continue;
    Outcome outcome{.has_all = parity.size() == latest, .mended_block = repair.mended_block};
    outcome.has_lost = HasLostLastSync(outcome, sectors_from);
    outcome.has_all &= !outcome.has_lost;
    return outcome;
  }
  stream.resize(read);
  // A sync begins only when the one before has ended.
  return {.has_lost = are_both_sound()};
}

}  // namespace hitless::host
