#pragma once

#include "wire/tlv.h"
#include "wire/writer.h"

namespace hitless::wire {

// RFC 9260, 3.1.
struct CommonHeader {
  static constexpr size_t kSize = 12;
  static constexpr size_t kChecksumOffset = 8;

  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  VerificationTag tag;

  // The packet has at least kSize bytes.
  static CommonHeader Read(ByteView packet) { return {Load16(packet, 0), Load16(packet, 2), {Load32(packet, 4)}}; }
  CommonHeader Reply(VerificationTag reply_tag) const { return {destination_port, source_port, reply_tag}; }
  friend bool operator==(const CommonHeader&, const CommonHeader&) = default;
};

// A view of a packet that has at least one chunk and whose lengths add up.
struct Packet {
  CommonHeader header;
  Chunks chunks;

  // Does not look at the checksum.
  static std::optional<Packet> Parse(ByteView bytes);
};

// It looks at one byte, so the packet may be malformed.
inline bool SeemsToBeginWith(ChunkType type, ByteView packet) {
  return packet.size() > CommonHeader::kSize && ChunkType{packet[CommonHeader::kSize]} == type;
}

// RFC 9260, 6.8.
bool HasValidChecksum(ByteView packet);
// Whether the field is zero, as Linux leaves it for hardware.
inline bool LacksChecksum(ByteView packet) {
  return packet.size() >= CommonHeader::kSize && Load32(packet, CommonHeader::kChecksumOffset) == 0;
}
void FillInChecksum(std::span<uint8_t> packet);

// Empties `out` and writes the common header. Chunks follow through the writer, and then SealPacket.
Writer BeginPacket(Bytes& out, const CommonHeader& header);

// Pads the last chunk and fills in the checksum.
ByteView SealPacket(Bytes& packet);

}  // namespace hitless::wire
