#pragma once

#include "peer/packet.h"
#include "sctp/packets/hmac.h"

// As much of RFC 4895 as a peer needs to acknowledge an ASCONF.
namespace hitless::sim {

inline constexpr uint16_t kRandom = 0x8002;
inline constexpr uint16_t kHmacAlgorithms = 0x8004;
inline constexpr uint16_t kSupportedExtensions = 0x8008;
inline constexpr uint16_t kSha1 = 1;

inline Bytes OfferOfAsconf() {
  const Bytes extensions{static_cast<uint8_t>(ChunkType::kAsconf), static_cast<uint8_t>(ChunkType::kAsconfAck)};
  return Writer{}
      .Tlv(kSupportedExtensions, extensions)
      .Tlv(kRandom, Bytes(32))
      .Tlv(kHmacAlgorithms, Writer{}.U16(kSha1).bytes)
      .bytes;
}

// RFC 4895, 6.1. The peer lists no chunks, so its part is the shorter and goes first.
inline Bytes SharedKey(const std::vector<Parameter>& of_gateway) {
  const Bytes offer = OfferOfAsconf();
  Writer key;
  for (const auto& parameters : {ParseParameters(offer).value(), of_gateway}) {
    for (const auto& [type, value] : parameters) {
      if (type >= kRandom && type <= kHmacAlgorithms) Append(key.U16(type).U16(4 + value.size()).bytes, value);
    }
  }
  return key.bytes;
}

inline std::vector<Chunk> Authenticated(ByteView key, const Chunk& chunk) {
  constexpr size_t kHeaderOfPacket = 12;
  constexpr auto kAlgorithm = sctp::HmacAlgorithm::kSha1;
  Chunk auth{ChunkType::kAuth, 0, Writer{}.U16(0).U16(kSha1).bytes};
  auth.value.resize(4 + sctp::DigestSize(kAlgorithm));
  const Bytes blank = Packet{.chunks = {auth, chunk}}.Build();
  std::ranges::copy(sctp::Hmac(kAlgorithm, key, {ByteView(blank).subspan(kHeaderOfPacket)}), auth.value.begin() + 4);
  return {auth, chunk};
}

}  // namespace hitless::sim
