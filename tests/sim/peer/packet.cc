#include "peer/packet.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace hitless::sim {
namespace {

constexpr size_t kChecksumOffset = 8;
constexpr size_t kCommonHeaderSize = 12;

uint32_t Checksum(ByteView packet) {
  constexpr std::array<uint8_t, 4> kZeros{};
  return Crc32c(packet.subspan(kCommonHeaderSize), Crc32c(kZeros, Crc32c(packet.first(kChecksumOffset))));
}

std::string Describe(const Chunk& chunk) {
  Reader reader(chunk.value);
  if (chunk.type == ChunkType::kData) {
    const uint32_t tsn = reader.U32();
    const uint16_t stream = reader.U16();
    return fmt::format("DATA({} s{}#{} f{} {}B)", tsn, stream, reader.U16(), chunk.flags, chunk.value.size() - 12);
  }
  if (chunk.type == ChunkType::kSack) {
    const uint32_t cumulative = reader.U32();
    const uint32_t window = reader.U32();
    return fmt::format("SACK({} window {} gaps {})", cumulative, window, reader.U16());
  }
  constexpr std::array kNames = {"",      "INIT",     "INIT-ACK",         "",      "HEARTBEAT",   "HEARTBEAT-ACK",
                                 "ABORT", "SHUTDOWN", "SHUTDOWN-ACK",     "ERROR", "COOKIE-ECHO", "COOKIE-ACK",
                                 "ECNE",  "CWR",      "SHUTDOWN-COMPLETE"};
  const auto type = static_cast<size_t>(chunk.type);
  return type < kNames.size() ? kNames[type] : fmt::format("chunk {}", type);
}

}  // namespace

ByteView Reader::Take(size_t size) {
  ok_ = ok_ && size <= bytes_.size();
  if (!ok_) return {};
  const ByteView taken = bytes_.first(size);
  bytes_ = bytes_.subspan(size);
  return taken;
}

uint32_t Reader::Number(size_t size) {
  uint32_t value = 0;
  for (const uint8_t byte : Take(size)) value = value << 8 | byte;
  return value;
}

Writer& Writer::Tlv(uint16_t type, ByteView value) {
  U16(type).U16(4 + value.size());
  Append(bytes, value);
  bytes.resize((bytes.size() + 3) / 4 * 4);
  return *this;
}

std::optional<std::vector<Parameter>> ParseParameters(ByteView bytes) {
  std::vector<Parameter> parameters;
  for (Reader reader(bytes); !reader.rest().empty();) {
    const uint16_t type = reader.U16();
    const size_t length = reader.U16();
    parameters.push_back({type, reader.Take(length - 4)});
    if (!reader.ok()) return std::nullopt;
    reader.Take(std::min(-length % 4, reader.rest().size()));
  }
  return parameters;
}

std::optional<Packet> Packet::Parse(ByteView bytes) {
  if (bytes.size() <= kCommonHeaderSize || bytes.size() % 4 != 0) return std::nullopt;
  const uint32_t checksum = Checksum(bytes);
  if (std::memcmp(&checksum, &bytes[kChecksumOffset], sizeof checksum) != 0) return std::nullopt;
  const auto chunks = ParseParameters(bytes.subspan(kCommonHeaderSize));
  if (!chunks) return std::nullopt;

  Reader reader(bytes);
  Packet packet{reader.U16(), reader.U16(), reader.U32()};
  for (const auto& [type, value] : *chunks) {
    packet.chunks.push_back({ChunkType(type >> 8), uint8_t(type), Bytes(value.begin(), value.end())});
  }
  return packet;
}

Bytes Packet::Build() const {
  Writer writer;
  writer.bytes.reserve(128);
  writer.U16(source_port).U16(destination_port).U32(tag).U32(0);
  for (const Chunk& chunk : chunks) writer.Tlv(static_cast<uint8_t>(chunk.type) << 8 | chunk.flags, chunk.value);
  const uint32_t checksum = Checksum(writer.bytes);
  std::memcpy(&writer.bytes[kChecksumOffset], &checksum, sizeof checksum);
  return std::move(writer.bytes);
}

bool Packet::Has(ChunkType type) const {
  return std::any_of(chunks.begin(), chunks.end(), [&](const Chunk& chunk) { return chunk.type == type; });
}

std::string Packet::ToString() const {
  std::string text = fmt::format("{}>{} tag {:08x}", source_port, destination_port, tag);
  for (const Chunk& chunk : chunks) text += " " + Describe(chunk);
  return text;
}

}  // namespace hitless::sim
