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
  std::array<uint8_t, kHeaderSize> header{static_cast<uint8_t>(ChunkType::kData), flags};
  HITLESS_ASSERT(kHeaderSize + payload.size() <= UINT16_MAX);
  Store16(header, 2, kHeaderSize + payload.size());
  Store32(header, 4, tsn.value);
  Store16(header, 8, stream);
  Store16(header, 10, ssn.value);
  Store32(header, 12, payload_protocol);
  writer.Pad();
  writer.Put(header);
  writer.Put(payload);
}

}  // namespace hitless::wire
