#include "sctp/standby.h"

#include "sctp/packets/bundler.h"

namespace hitless::sctp {

std::optional<Datagram> AnswerHeartbeat(const Store& store, const Datagram& datagram, Bytes& buffer) {
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet) return std::nullopt;
  const wire::Chunk heartbeat = packet->chunks.front();
  if (heartbeat.type() != wire::ChunkType::kHeartbeat || !packet->chunks.has_just_one()) return std::nullopt;
  if (!wire::Parameters::Parse(heartbeat.value()) || !wire::HasValidChecksum(datagram.packet)) return std::nullopt;

  const Tcb* const tcb = store.table().FindByEndpoint(Incoming{datagram.route, packet->header}.endpoint());
  if (!tcb || tcb->identity.local_tag != packet->header.tag || tcb->state == State::kCookieWait) return std::nullopt;

  PacketBuilder answer(*tcb, buffer);
  answer.WriterFor(wire::ChunkType::kHeartbeatAck).PutChunk(wire::ChunkType::kHeartbeatAck, heartbeat.value());
  return Datagram{datagram.route, answer.Seal()};
}

}  // namespace hitless::sctp
