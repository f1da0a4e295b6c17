#include "sctp/multihoming/heartbeat_info.h"

#include "base/codec.h"
#include "sctp/packets/hmac.h"

namespace hitless::sctp {
namespace {

constexpr size_t kNonceSize = 8;

Digest NonceOf(ByteView fields, const Secret& secret, const Identity& identity) {
  const auto key = std::bit_cast<std::array<uint8_t, sizeof(uint64_t)>>(identity.key());
  Digest nonce = Hmac(HmacAlgorithm::kSha256, secret, {AsBytes("heartbeat"), key, fields});
  nonce.resize(kNonceSize);
  return nonce;
}

}  // namespace

void HeartbeatInfo::WriteChunk(wire::Writer& writer, const Secret& secret, const Identity& identity) const {
  Bytes info;
  Encoder{info}(*this);
  Append(info, NonceOf(info, secret, identity));
  HITLESS_ASSERT(2 * wire::kTlvHeaderSize + info.size() == kChunkSize);
  info.resize(info.size() + padding);
  writer.NestChunk(wire::ChunkType::kHeartbeat, 0,
                   [&] { writer.PutParameter(wire::ParameterType::kHeartbeatInfo, info); });
}

std::optional<Epoch> HeartbeatInfo::ReadUnverifiedEpoch(const wire::Chunk& chunk) {
  if (chunk.whole.size() < kChunkSize) return std::nullopt;
  HeartbeatInfo info;
  Decoder(chunk.value().subspan(wire::kTlvHeaderSize))(info);
  return info.epoch;
}

std::optional<HeartbeatInfo> HeartbeatInfo::Read(const wire::Chunk& chunk, const Secret& secret,
                                                 const Identity& identity) {
  const auto parameters = wire::Parameters::Parse(chunk.value());
  if (!parameters || parameters->empty()) return std::nullopt;
  const ByteView value = parameters->front().value();
  HeartbeatInfo info;
  Decoder decoder(value);
  decoder(info);
  if (!decoder.ok() || decoder.rest().size() < kNonceSize) return std::nullopt;
  const ByteView nonce = decoder.rest().first(kNonceSize);
  info.padding = decoder.rest().size() - kNonceSize;
  if (!DigestsMatch(NonceOf(value.first(value.size() - decoder.rest().size()), secret, identity), nonce))
    return std::nullopt;
  return info;
}

}  // namespace hitless::sctp
