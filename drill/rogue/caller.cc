#include "caller.h"

#include "wire/data.h"
#include "wire/init.h"
#include "wire/sack.h"

namespace hitless::rogue {

using wire::ChunkType;

void Caller::Dial(Instant now) {
  constexpr Duration kRedialAfter = 500ms;
  if (up_ || now - dialled_at_ < kRedialAfter) return;
  dialled_at_ = now;
  echoed_ = false;
  SendInit(own_tag_ = own_tag_.next());
}

void Caller::SendInit(wire::VerificationTag own_tag) {
  SendWithTag({}, [&](wire::Writer& writer) {
    writer.NestChunk(ChunkType::kInit, 0, [&] { wire::Init{own_tag, 1 << 30, 1, 1, {1}}.WriteFixedFields(writer); });
  });
}

void Caller::OnInitAck(const wire::Chunk& chunk) {
  const auto init_ack = wire::Init::Parse(chunk);
  const auto cookie = init_ack ? init_ack->parameters.Find(wire::ParameterType::kStateCookie) : std::nullopt;
  if (!cookie || std::exchange(echoed_, true)) return;
  gateway_tag_ = init_ack->initiate_tag;
  gateway_initial_tsn_ = init_ack->initial_tsn;
  Send([&](wire::Writer& writer) { writer.PutChunk(ChunkType::kCookieEcho, cookie->value()); });
}

void Caller::OnPacket(const wire::Packet& packet) {
  if (packet.header.tag != own_tag_) return;
  for (const wire::Chunk chunk : packet.chunks) {
    if (chunk.type() == ChunkType::kInitAck) {
      OnInitAck(chunk);
    } else if (chunk.type() == ChunkType::kCookieAck && !std::exchange(up_, true)) {
      counts = {};
      ++openings;
    } else if (chunk.type() == ChunkType::kAbort) {
      up_ = false;
    } else if (chunk.type() == ChunkType::kHeartbeat) {
      Send([&](wire::Writer& writer) { writer.PutChunk(ChunkType::kHeartbeatAck, chunk.value()); });
    } else if (const auto sack = chunk.type() == ChunkType::kSack ? wire::Sack::Parse(chunk) : std::nullopt) {
      counts.acknowledged = std::max(counts.acknowledged, sack->cumulative.value);
    } else if (const auto data = chunk.type() == ChunkType::kData ? wire::Data::Parse(chunk) : std::nullopt) {
      counts.highest_received = std::max(counts.highest_received, data->tsn.value - gateway_initial_tsn_.value + 1);
    }
  }
}

}  // namespace hitless::rogue
