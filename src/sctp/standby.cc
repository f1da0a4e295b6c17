#include "sctp/standby.h"

#include "sctp/packets/bundler.h"
#include "sctp/types/addresses.h"
#include "sctp/types/packet_list.h"
#include "wire/data.h"
#include "wire/sack.h"

namespace hitless::sctp {
namespace {

std::optional<Tsn> FirstTsnIn(const Datagram& datagram, const Tcb* tcb) {
  const auto packet = tcb && tcb->is_up() ? wire::Packet::Parse(datagram.packet) : std::nullopt;
  const auto chunk = packet ? packet->chunks.Find(wire::ChunkType::kData) : std::nullopt;
  const auto data = chunk ? wire::Data::Parse(*chunk) : std::nullopt;
  return data ? std::optional(Unwrap(data->tsn, tcb->inbound.received.cumulative())) : std::nullopt;
}

}  // namespace

void Expect(const Store& store, std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    if (datagram.packet.size() < wire::CommonHeader::kSize) continue;
    PrefetchPacket(datagram);
    const wire::CommonHeader header = wire::CommonHeader::Read(datagram.packet);
    const Identity identity{datagram.route.transport, header.destination_port, header.source_port, header.tag};
    if (const Tcb* const tcb = store.table().FindByKey(identity.key())) tcb->PrefetchForPacket();
  }
}

std::optional<Evidence> Examine(const Store& store, const Datagram& datagram) {
  if (!datagram.IsIntact() || !wire::Packet::Parse(datagram.packet)) return std::nullopt;
  const Tcb* const tcb = AddresseeOf(store, datagram);
  return tcb && tcb->is_up() ? Evidence::kPeer : Evidence::kNone;
}

bool IsLoneHeartbeat(const Datagram& datagram) {
  if (!wire::SeemsToBeginWith(wire::ChunkType::kHeartbeat, datagram.packet)) return false;
  const auto packet = wire::Packet::Parse(datagram.packet);
  return packet && packet->chunks.has_just_one();
}

bool IsHeartbeatWithoutNews(const Config& config, const Store& store, const Datagram& datagram) {
  const Tcb* const tcb = IsLoneHeartbeat(datagram) ? AddresseeOf(store, datagram) : nullptr;
  if (!tcb || !tcb->is_up()) return false;
  const Route& route = datagram.route;
  const auto side = SideOf(config, route.local);
  return side && tcb->steering.HasReached(*side) && tcb->UdpPortOf(route.local, route.remote) == route.remote_udp_port;
}

bool HasData(const Datagram& datagram) {
  const auto packet = wire::Packet::Parse(datagram.packet);
  return packet && packet->chunks.Find(wire::ChunkType::kData);
}

bool HasNewData(const Store& store, const Datagram& datagram) {
  const Tcb* const tcb = AddresseeOf(store, datagram);
  const std::optional<Tsn> tsn = FirstTsnIn(datagram, tcb);
  return tsn && !tcb->inbound.received.Contains(*tsn);
}

bool MayFollowTimeout(const Store& store, const Datagram& datagram) {
  const Tcb* const tcb = AddresseeOf(store, datagram);
  const std::optional<Tsn> tsn = FirstTsnIn(datagram, tcb);
  return tsn && *tsn <= tcb->inbound.received.cumulative().next();
}

bool IsStale(const Store& store, const Datagram& datagram) {
  const Tcb* const tcb = AddresseeOf(store, datagram);
  const auto packet = tcb && tcb->is_up() ? wire::Packet::Parse(datagram.packet) : std::nullopt;
  if (!packet) return false;
  const ReceivedTsns& received = tcb->inbound.received;
  const Tsn acknowledged = tcb->outbound.position().acknowledged;
  for (const wire::Chunk& chunk : packet->chunks) {
    const auto data = chunk.type() == wire::ChunkType::kData ? wire::Data::Parse(chunk) : std::nullopt;
    const auto sack = chunk.type() == wire::ChunkType::kSack ? wire::Sack::Parse(chunk) : std::nullopt;
    if (data && received.Contains(Unwrap(data->tsn, received.cumulative()))) continue;
    if (!sack || Unwrap(sack->cumulative, acknowledged) > acknowledged) return false;
  }
  return true;
}

std::optional<Datagram> AnswerHeartbeat(const Store& store, const Datagram& datagram, Bytes& buffer) {
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet) return std::nullopt;
  const wire::Chunk heartbeat = packet->chunks.front();
  if (heartbeat.type() != wire::ChunkType::kHeartbeat || !packet->chunks.has_just_one()) return std::nullopt;
  if (!wire::Parameters::Parse(heartbeat.value()) || !datagram.IsIntact()) return std::nullopt;

  const Tcb* const tcb = AddresseeOf(store, datagram);
  if (!tcb || tcb->state == State::kCookieWait) return std::nullopt;

  PacketBuilder answer(*tcb, buffer);
  answer.WriterFor(wire::ChunkType::kHeartbeatAck).PutChunk(wire::ChunkType::kHeartbeatAck, heartbeat.value());
  return Datagram{.route = datagram.route, .packet = answer.Seal(), .dscp = tcb->group.dscp};
}

std::optional<Datagram> ReassureSender(const Store& store, const Datagram& datagram, Bytes& buffer) {
  const Tcb* const tcb = AddresseeOf(store, datagram);
  if (!tcb || tcb->state != State::kEstablished || !tcb->addresses.IndexOf(datagram.route.remote)) return std::nullopt;
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet || !packet->chunks.Find(wire::ChunkType::kData) || packet->chunks.Find(wire::ChunkType::kCookieEcho) ||
      !datagram.IsIntact()) {
    return std::nullopt;
  }
  PacketBuilder answer(*tcb, buffer);
  answer.WriterFor(wire::ChunkType::kCookieAck).PutChunk(wire::ChunkType::kCookieAck, {});
  return Datagram{.route = datagram.route, .packet = answer.Seal(), .dscp = tcb->group.dscp};
}

}  // namespace hitless::sctp
