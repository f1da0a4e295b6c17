#include "wire/packet.h"

#include <bit>
#include <cstring>

namespace hitless::wire {
namespace {

constexpr size_t kChecksumOffset = CommonHeader::kChecksumOffset;

// The CRC is reflected, so it goes on the wire with its low byte first (RFC 9260, appendix A).
static_assert(std::endian::native == std::endian::little);

}  // namespace

std::optional<Packet> Packet::Parse(ByteView bytes) {
  if (bytes.size() <= CommonHeader::kSize) return std::nullopt;
  const auto chunks = Chunks::Parse(bytes.subspan(CommonHeader::kSize));
  if (!chunks) return std::nullopt;
  return Packet{CommonHeader::Read(bytes), *chunks};
}

bool HasValidChecksum(ByteView packet) {
  if (packet.size() < CommonHeader::kSize) return false;
  uint8_t blanked_header[CommonHeader::kSize] = {};
  std::memcpy(blanked_header, packet.data(), kChecksumOffset);
  const uint32_t checksum = Crc32c(packet.subspan(CommonHeader::kSize), Crc32c(blanked_header));
  return std::memcmp(&checksum, &packet[kChecksumOffset], sizeof checksum) == 0;
}

Writer BeginPacket(Bytes& out, const CommonHeader& header) {
  out.resize(CommonHeader::kSize);
  Store16(out, 0, header.source_port);
  Store16(out, 2, header.destination_port);
  Store32(out, 4, header.tag.value);
  Store32(out, kChecksumOffset, 0);
  return Writer(out);
}

void FillInChecksum(std::span<uint8_t> packet) {
  HITLESS_ASSERT(packet.size() >= CommonHeader::kSize);
  std::memset(&packet[kChecksumOffset], 0, sizeof(uint32_t));
  const uint32_t checksum = Crc32c(packet);
  std::memcpy(&packet[kChecksumOffset], &checksum, sizeof checksum);
}

ByteView SealPacket(Bytes& packet) {
  Writer(packet).Pad();
  FillInChecksum(packet);
  return packet;
}

}  // namespace hitless::wire
