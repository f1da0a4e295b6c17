#include "peers.h"

#include <fmt/core.h>

#include "wire/data.h"
#include "wire/init.h"
#include "wire/sack.h"

namespace hitless::speed {
namespace {

using wire::ChunkType;

constexpr size_t kPeers = 60;
constexpr uint32_t kWindow = 2 * kMiB;
constexpr size_t kLargestPacket = 1472;
constexpr Duration kSackDelay = 200ms;

}  // namespace

Peers::Peers(size_t associations, const IpAddress& gateway, Traffic& outbound, Wire& to_gateway)
    : outbound_(outbound), to_gateway_(to_gateway) {
  for (size_t index = 0; index < associations; ++index) {
    associations_.push_back({{gateway, *IpAddress::Parse(fmt::format("10.0.1.{}", 1 + index % kPeers)), 9899},
                             {static_cast<uint16_t>(kFirstPeerPort + index), kServicePort}});
  }
}

void Peers::Send(const Association& association, const sctp::Route& route, auto&& write) {
  wire::Writer writer = wire::BeginPacket(packet_, association.header);
  write(writer);
  to_gateway_.Put(route, wire::SealPacket(packet_));
}

void Peers::Dial(size_t index) {
  const Association& association = associations_[index];
  const wire::Init init{{static_cast<uint32_t>(index + 1)}, kWindow, kStreams, kStreams, association.next};
  Send(association, association.route,
       [&](wire::Writer& writer) { writer.NestChunk(ChunkType::kInit, 0, [&] { init.WriteFixedFields(writer); }); });
}

void Peers::Offer(const Traffic::Message& message) {
  associations_[message.association].waiting.push_back(message);
  busy_.push_back(message.association);
}

void Peers::OnPacket(Instant now, const sctp::Datagram& datagram) {
  HITLESS_ASSERT(wire::HasValidChecksum(datagram.packet));
  const wire::Packet packet = wire::Packet::Parse(datagram.packet).value();
  const uint32_t index = packet.header.destination_port - kFirstPeerPort;
  // The gateways probe each other too.
  if (index >= associations_.size() || datagram.route.remote != associations_[index].route.remote) return;
  Association& association = associations_[index];
  bool has_data = false;
  for (const wire::Chunk& chunk : packet.chunks) {
    OnChunk(index, datagram.route, chunk);
    has_data |= chunk.type() == ChunkType::kData;
  }
  if (!has_data) return;
  if (association.sack_at != kNever) return Flush(association);
  delayed_sacks_.emplace_back(association.sack_at = now + kSackDelay, index);
}

void Peers::OnChunk(uint32_t index, const sctp::Route& route, const wire::Chunk& chunk) {
  Association& association = associations_[index];
  const auto answer = [&](ChunkType type, ByteView value) {
    Send(association, route, [&](wire::Writer& writer) { writer.PutChunk(type, value); });
  };
  HITLESS_ASSERT(chunk.type() != ChunkType::kAbort);
  if (chunk.type() == ChunkType::kHeartbeat) answer(ChunkType::kHeartbeatAck, chunk.value());
  if (chunk.type() == ChunkType::kInitAck) {
    const wire::Init init = wire::Init::Parse(chunk).value();
    association.header.tag = init.initiate_tag;
    association.cumulative = wire::Tsn{init.initial_tsn.value - 1};
    for (const wire::Parameter& parameter : init.parameters) {
      if (parameter.type() == wire::ParameterType::kStateCookie) answer(ChunkType::kCookieEcho, parameter.value());
    }
  }
  if (chunk.type() == ChunkType::kData) {
    const wire::Data data = wire::Data::Parse(chunk).value();
    HITLESS_ASSERT(data.tsn.value == ++association.cumulative.value);
    outbound_.Check(index, data.stream, data.payload);
  }
}

void Peers::Flush(Instant now) {
  for (; !delayed_sacks_.empty() && delayed_sacks_.front().first <= now; delayed_sacks_.pop_front()) {
    Association& association = associations_[delayed_sacks_.front().second];
    if (association.sack_at <= now) Flush(association);
  }
  for (const uint32_t index : busy_) {
    if (!associations_[index].waiting.empty()) Flush(associations_[index]);
  }
  busy_.clear();
}

void Peers::Flush(Association& association) {
  std::array<uint8_t, kLargestPacket> payload{};
  std::span<const Traffic::Message> left = association.waiting;
  do {
    Send(association, association.route, [&](wire::Writer& writer) {
      if (std::exchange(association.sack_at, kNever) != kNever)
        wire::Sack{association.cumulative, kWindow}.Write(writer);
      for (; !left.empty() && writer.size() + wire::Data::kHeaderSize + left[0].size <= kLargestPacket;
           left = left.subspan(1)) {
        left[0].Write(payload.data());
        wire::Data{.tsn = {association.next.value++},
                   .stream = left[0].stream,
                   .ssn = {static_cast<uint16_t>(left[0].number)},
                   .payload = ByteView(payload).first(left[0].size)}
            .Write(writer);
      }
    });
  } while (!left.empty());
  association.waiting.clear();
}

}  // namespace hitless::speed
