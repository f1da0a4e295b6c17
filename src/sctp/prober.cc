#include "sctp/prober.h"

#include "sctp/multihoming/heartbeat_info.h"
#include "sctp/packets/bundler.h"
#include "sctp/packets/hmac.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {
namespace {

// No engine has these, so none takes the answer for its own.
constexpr Epoch kEpochOfProbes{};
constexpr Epoch kEpochOfProbesFromMatesAddress{UINT32_MAX};
constexpr size_t kQuestionsRemembered = 512;
constexpr size_t kQuestionsToSuspectFirewall = 4;

// Every packet passes through here, so this looks no further than the control chunks, which come first.
bool SeemsToHoldHeartbeatAck(ByteView packet) {
  for (size_t at = wire::CommonHeader::kSize; at + wire::kTlvHeaderSize <= packet.size();) {
    const wire::ChunkType type{packet[at]};
    if (type == wire::ChunkType::kHeartbeatAck) return true;
    if (type != wire::ChunkType::kSack && type != wire::ChunkType::kAuth) return false;
    at += std::max<size_t>((wire::Load16(packet, at + 2) + 3u) & ~3u, wire::kTlvHeaderSize);
  }
  return false;
}

VerificationTag TagOfPortProbes(const Store& store, uint16_t port) {
  const auto number = std::bit_cast<std::array<uint8_t, sizeof port>>(port);
  return {wire::Load32(Hmac(HmacAlgorithm::kSha256, store.secret(), {AsBytes("port"), number}), 0) | 1};
}

}  // namespace

Service Service::Of(const Config& config, const Tcb& tcb) {
  const Identity& identity = tcb.identity;
  // Listeners come and go with applications and reloads, so they cannot show which end has listened.
  const auto has_opened_it = [&](const Dial& dial) {
    return dial.port == identity.peer_port && std::ranges::count(dial.addresses, NameOfPeer(tcb)) > 0;
  };
  const bool is_dialled = tcb.connect_context != 0 || std::ranges::any_of(config.dials, has_opened_it);
  Service service{is_dialled ? identity.peer_port : identity.local_port, identity.transport};
  if (is_dialled && tcb.connect_context == 0) service.dialled_from = identity.local_port;
  for (const Side side : kSides) {
    const auto is_of_side = [&](const IpAddress& ours) { return SideOf(config, ours) == side; };
    if (std::ranges::all_of(tcb.local_addresses, is_of_side)) service.floats_on = side;
  }
  return service;
}

void Prober::Ask(const Store& store, const Tcb& tcb, const Route& route, Instant now, bool full_size) {
  PacketBuilder packet(tcb, packet_);
  wire::Writer& writer = packet.WriterFor(wire::ChunkType::kHeartbeat);
  const size_t padding = full_size ? tcb.max_packet_size() - writer.size() - HeartbeatInfo::kChunkSize : 0;
  const Epoch epoch = SideOf(config_, route.local) == config_.side ? kEpochOfProbes : kEpochOfProbesFromMatesAddress;
  HeartbeatInfo{epoch, route.local, route.remote, now, padding}.WriteChunk(writer, store.secret(), tcb.identity);
  send_({.route = route, .packet = packet.Seal(), .dscp = tcb.group.dscp});
}

void Prober::Ask(const Target& peer, const Route& route, Instant now, bool full_size) {
  if (questions_.size() == kQuestionsRemembered) questions_.pop_front();
  const VerificationTag tag{static_cast<uint32_t>(random_.Next()) | 1};
  questions_.push_back({tag,
                        {.asked_at = now,
                         .peer = peer.name,
                         .remote = route.remote,
                         .full_size = full_size,
                         .stateless = true,
                         .service = peer.service}});
  const auto ask = [&](uint16_t from_port, uint16_t to_port) {
    wire::Writer writer = wire::BeginPacket(packet_, {from_port, to_port, tag});
    writer.PutChunk(wire::ChunkType::kShutdownAck);
    if (full_size)
      writer.PutChunk(wire::ChunkType::kPad, Bytes(peer.packet_size - writer.size() - wire::kTlvHeaderSize));
    send_({.route = route, .packet = wire::SealPacket(packet_), .dscp = peer.dscp});
  };
  ask(kStatelessPort, peer.port);
  if (!full_size && SeemsFirewalled()) ask(peer.local_port, kStatelessPort);
}

void Prober::Reassure(const Tcb& tcb, const Route& route) {
  PacketBuilder packet(tcb, packet_);
  packet.WriterFor(wire::ChunkType::kCookieAck).PutChunk(wire::ChunkType::kCookieAck);
  send_({.route = route, .packet = packet.Seal(), .dscp = tcb.group.dscp});
}

void Prober::ProbeMatesPort(const Store& store, const Listener& listener, uint16_t udp_port) {
  const size_t largest = PacketSizeFor(listener.group.path_mtu) - wire::CommonHeader::kSize - 2 * wire::kTlvHeaderSize;
  for (const size_t padding : {size_t{0}, largest}) {
    Bytes heartbeat;
    wire::Writer(heartbeat).PutParameter(wire::ParameterType::kHeartbeatInfo, Bytes(padding));
    for (const IpAddress& ours : config_.addresses[Index(config_.side)]) {
      SendToMate({ours, {}, udp_port, listener.transport},
                 {kStatelessPort, listener.port, TagOfPortProbes(store, listener.port)}, heartbeat);
    }
  }
}

void Prober::PassToMate(const Datagram& answer, uint16_t udp_port) {
  const auto packet = wire::Packet::Parse(answer.packet);
  SendToMate({answer.route.local, {}, udp_port, answer.route.transport}, packet->header,
             packet->chunks.Find(wire::ChunkType::kHeartbeatAck)->value());
}

void Prober::SendToMate(const Route& from, const wire::CommonHeader& header, ByteView heartbeat) {
  const std::vector<IpAddress>& mates = config_.addresses[Index(Other(config_.side))];
  const auto nearest = std::ranges::max_element(mates, {}, [&](const IpAddress& address) {
    return address.family() == from.local.family() ? CommonPrefixLength(from.local, address) : -1;
  });
  if (nearest == mates.end() || nearest->family() != from.local.family()) return;
  wire::BeginPacket(packet_, header).PutChunk(wire::ChunkType::kHeartbeat, heartbeat);
  const uint16_t udp_port = from.transport == Transport::kUdp ? from.remote_udp_port : 0;
  send_({.route = {from.local, *nearest, udp_port, from.transport}, .packet = wire::SealPacket(packet_)});
}

bool Prober::SeemsFirewalled() const {
  return !stateless_port_was_answered_ && questions_.size() > kQuestionsToSuspectFirewall;
}

std::optional<Prober::Answer> Prober::AnsweredStatelessly(const Datagram& datagram) {
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet || (packet->header.destination_port != kStatelessPort && !SeemsFirewalled())) return std::nullopt;
  const auto question = std::ranges::find(questions_, packet->header.tag, &Question::tag);
  if (question == questions_.end() || !wire::HasValidChecksum(datagram.packet)) return std::nullopt;
  stateless_port_was_answered_ |= packet->header.destination_port == kStatelessPort;
  return question->answer;
}

std::optional<Prober::Answer> Prober::Answered(const Store& store, const Datagram& datagram) {
  if (SeemsToBeginWith(wire::ChunkType::kShutdownComplete, datagram.packet)) return AnsweredStatelessly(datagram);
  const bool came_from_mate =
      SeemsToBeginWith(wire::ChunkType::kHeartbeat, datagram.packet) && SideOf(config_, datagram.route.remote);
  if (!came_from_mate && !SeemsToHoldHeartbeatAck(datagram.packet)) return std::nullopt;
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet || !datagram.IsIntact()) return std::nullopt;
  const auto chunk = packet->chunks.Find(came_from_mate ? wire::ChunkType::kHeartbeat : wire::ChunkType::kHeartbeatAck);
  if (!chunk) return std::nullopt;
  if (came_from_mate && packet->header.tag == TagOfPortProbes(store, packet->header.destination_port)) {
    const bool full_size = chunk->value().size() > wire::kTlvHeaderSize;
    return Answer{.full_size = full_size, .kind = Answer::Kind::kPortProbe, .came_from_mate = true};
  }
  // Nearly all answers are the engine's, which verifies them itself.
  const std::optional<Epoch> epoch = HeartbeatInfo::ReadUnverifiedEpoch(*chunk);
  if (epoch != kEpochOfProbes && epoch != kEpochOfProbesFromMatesAddress) return std::nullopt;
  const Tcb* const tcb = store.table().FindByKey(Incoming{datagram.route, packet->header}.identity().key());
  const auto info = tcb ? HeartbeatInfo::Read(*chunk, store.secret(), tcb->identity) : std::nullopt;
  if (!info) return std::nullopt;
  const bool is_borrowed = info->epoch == kEpochOfProbesFromMatesAddress;
  const bool is_to_us = SideOf(config_, info->local) == config_.side;
  // With shadowing, the answers to all of the mate's probes reach us too.
  if (!is_borrowed && (info->epoch != kEpochOfProbes || !is_to_us)) return std::nullopt;
  return Answer{.asked_at = info->sent_at,
                .peer = NameOfPeer(*tcb),
                .remote = info->remote,
                .full_size = info->padding > 0,
                .from_mates_address = is_borrowed,
                .kind = is_borrowed && is_to_us ? Answer::Kind::kMates : Answer::Kind::kOurs,
                .came_from_mate = came_from_mate,
                .service = Service::Of(config_, *tcb)};
}

}  // namespace hitless::sctp
