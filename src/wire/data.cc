#include "wire/data.h"

namespace hitless::wire {
namespace {

constexpr uint8_t kEnding = 1;
constexpr uint8_t kBeginning = 2;
constexpr uint8_t kUnordered = 4;
constexpr uint8_t kImmediate = 8;

}  // namespace

std::optional<Data> Data::Parse(const Chunk& chunk) {
  if (chunk.whole.size() < kHeaderSize) return std::nullopt;
  const ByteView value = chunk.value();
  return Data{.tsn = {Load32(value, 0)},
              .stream = Load16(value, 4),
              .ssn = {Load16(value, 6)},
              .payload_protocol = Load32(value, 8),
              .beginning = (chunk.flags() & kBeginning) != 0,
              .ending = (chunk.flags() & kEnding) != 0,
              .unordered = (chunk.flags() & kUnordered) != 0,
              .immediate = (chunk.flags() & kImmediate) != 0,
              .payload = chunk.whole.subspan(kHeaderSize)};
}

void Data::Write(Writer& writer) const {
  const uint8_t flags = ending * kEnding | beginning * kBeginning | unordered * kUnordered | immediate * kImmediate;
  writer.NestChunk(ChunkType::kData, flags, [&] {
    writer.Put32(tsn.value);
    writer.Put16(stream);
    writer.Put16(ssn.value);
    writer.Put32(payload_protocol);
    writer.Put(payload);
  });
}

}  // namespace hitless::wire
