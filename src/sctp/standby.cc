#include "sctp/standby.h"

#include "sctp/multihoming/heartbeat_info.h"
#include "sctp/packets/bundler.h"

namespace hitless::sctp {

std::optional<Evidence> Examine(const Store& store, Epoch epoch, const Datagram& datagram) {
  const auto packet = wire::HasValidChecksum(datagram.packet) ? wire::Packet::Parse(datagram.packet) : std::nullopt;
  if (!packet) return std::nullopt;
  const Tcb* const tcb = AddresseeOf(store, datagram);
  if (!tcb || !tcb->is_up()) return Evidence::kNone;
  const auto answer = packet->chunks.Find(wire::ChunkType::kHeartbeatAck);
  const auto info = answer ? HeartbeatInfo::Read(*answer, store.secret(), tcb->identity) : std::nullopt;
  return info && info->epoch == epoch ? Evidence::kAnswer : Evidence::kPeer;
}

std::optional<Datagram> AnswerHeartbeat(const Store& store, const Datagram& datagram, Bytes& buffer) {
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet) return std::nullopt;
  const wire::Chunk heartbeat = packet->chunks.front();
  if (heartbeat.type() != wire::ChunkType::kHeartbeat || !packet->chunks.has_just_one()) return std::nullopt;
  if (!wire::Parameters::Parse(heartbeat.value()) || !wire::HasValidChecksum(datagram.packet)) return std::nullopt;

  const Tcb* const tcb = AddresseeOf(store, datagram);
  if (!tcb || tcb->state == State::kCookieWait) return std::nullopt;

  PacketBuilder answer(*tcb, buffer);
  answer.WriterFor(wire::ChunkType::kHeartbeatAck).PutChunk(wire::ChunkType::kHeartbeatAck, heartbeat.value());
  return Datagram{datagram.route, answer.Seal()};
}

}  // namespace hitless::sctp
