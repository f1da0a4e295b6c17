#include "wire/sack.h"

namespace hitless::wire {

std::optional<Sack> Sack::Parse(const Chunk& chunk) {
  if (chunk.whole.size() < kHeaderSize) return std::nullopt;
  const ByteView value = chunk.value();
  const size_t gap_count = Load16(value, 8);
  const size_t duplicate_count = Load16(value, 10);
  if (chunk.whole.size() != kHeaderSize + kEntrySize * (gap_count + duplicate_count)) return std::nullopt;

  Sack sack{.cumulative = {Load32(value, 0)}, .window = Load32(value, 4)};
  size_t at = kHeaderSize;
  for (size_t i = 0; i < gap_count; ++i, at += kEntrySize) {
    sack.gaps.push_back({Load16(chunk.whole, at), Load16(chunk.whole, at + 2)});
  }
  for (size_t i = 0; i < duplicate_count; ++i, at += kEntrySize) sack.duplicates.push_back({Load32(chunk.whole, at)});
  return sack;
}

void Sack::Write(Writer& writer) const {
  std::array<uint8_t, kHeaderSize> header{static_cast<uint8_t>(ChunkType::kSack)};
  HITLESS_ASSERT(size() <= UINT16_MAX);
  Store16(header, 2, size());
  Store32(header, 4, cumulative.value);
  Store32(header, 8, window);
  Store16(header, 12, gaps.size());
  Store16(header, 14, duplicates.size());
  writer.Pad();
  writer.Put(header);
  for (const GapBlock gap : gaps) {
    writer.Put16(gap.start);
    writer.Put16(gap.end);
  }
  for (const Tsn duplicate : duplicates) writer.Put32(duplicate.value);
}

std::optional<Shutdown> Shutdown::Parse(const Chunk& chunk) {
  if (chunk.whole.size() != kSize) return std::nullopt;
  return Shutdown{{Load32(chunk.value(), 0)}};
}

void Shutdown::Write(Writer& writer) const {
  writer.NestChunk(ChunkType::kShutdown, 0, [&] { writer.Put32(cumulative.value); });
}

}  // namespace hitless::wire
