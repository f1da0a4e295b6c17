#include "sctp/dispatcher.h"

#include "sctp/multihoming/round_trip_samples.h"
#include "sctp/packets/out_of_the_blue.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {

using wire::ChunkType;

namespace {

bool IsLoneHeartbeat(const wire::Chunks& chunks) {
  return chunks.has_just_one() && chunks.front().type() == ChunkType::kHeartbeat;
}

// A peer answers to any of our addresses. It shows that it has confirmed one, or is about to, only by what it sends
// there unasked, or in the handshake: nothing is left of a packet that held only a COOKIE ECHO.
bool ShowsAddressInUse(const wire::Chunks& chunks) {
  return chunks.empty() || chunks.Find(ChunkType::kData) || chunks.Find(ChunkType::kHeartbeat) ||
         chunks.Find(ChunkType::kCookieAck);
}

constexpr size_t kQuotedHeaderSize = 8;  // All that ICMP must quote (RFC 792): the ports and the tag.

bool QuotesInit(ByteView packet, VerificationTag initiate_tag) {
  constexpr size_t kInitiateTagAt = wire::CommonHeader::kSize + wire::kTlvHeaderSize;
  return packet.size() >= kInitiateTagAt + sizeof initiate_tag &&
         wire::CommonHeader::Read(packet).tag == VerificationTag{} &&
         ChunkType{packet[wire::CommonHeader::kSize]} == ChunkType::kInit &&
         wire::Load32(packet, kInitiateTagAt) == initiate_tag.value;
}

}  // namespace

// A handshake keeps nothing but facts and its own association's state, so a bug in it need cost no other.
auto Dispatcher::Contain(const Incoming& incoming, auto&& handshake) -> decltype(handshake()) {
  try {
    const AssertionsThrow scope(context_.config.contains_faults);
    return handshake();
  } catch (const BrokenInvariant& fault) {
    association_table_.OnHandshakeFault(incoming, fault);
    return {};
  }
}

void Dispatcher::OnPacket(const Datagram& datagram, Arrival arrival) {
  ++context_.counters.packets_received;
  context_.work += work::kPacket + work::kByte * datagram.packet.size();
  if (!datagram.checksum_verified && !wire::HasValidChecksum(datagram.packet)) {
    ++context_.counters.bad_checksums;
    return context_.Complain("bad_checksum", "a packet with a wrong checksum", datagram.route);
  }
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet || packet->header.source_port == 0 || packet->header.destination_port == 0 ||
      datagram.route.transport > Transport::kIp || !IsUnicast(datagram.route.remote)) {
    return context_.NoteMalformed("a malformed packet", datagram.route);
  }
  Incoming incoming{datagram.route, packet->header, packet->chunks, arrival};
  const ChunkType first = incoming.chunks.front().type();
  if (first == ChunkType::kInit || first == ChunkType::kCookieEcho) context_.work += work::kSignature;
  if (first == ChunkType::kInit) {
    const Tcb* const closing = Contain(incoming, [&] { return acceptor_.OnInit(incoming); });
    if (closing && !incoming.replayed()) early_inits_.Keep(closing->id, datagram, context_.now);
    return;
  }
  Dispatch(incoming);
  if (first == ChunkType::kShutdownComplete) RetryEarlyInits();
}

// RFC 9260, 10: ICMP5, ICMP6 and ICMP8. Anybody can send ICMP, so what it quotes must bear the tag.
void Dispatcher::OnProtocolUnreachable(const Datagram& quoted) {
  const ByteView packet = quoted.packet;
  if (packet.size() < kQuotedHeaderSize) return;
  const wire::CommonHeader header = wire::CommonHeader::Read(packet);
  const Tcb* const tcb = context_.store.table().FindByEndpoint(
      {quoted.route.remote, header.destination_port, header.source_port, quoted.route.transport});
  if (!tcb) return;
  const bool genuine = tcb->state == State::kCookieWait ? QuotesInit(packet, tcb->identity.local_tag)
                                                        : header.tag == tcb->identity.peer_tag;
  if (!genuine) return;
  OnRejected(*tcb, quoted.route, {.reason = CloseReason::kPeerAborted, .why = "the peer's host does not speak SCTP"});
}

// RFC 9260 would end the association, whichever path the rejection is for. See Paths::OnRejected.
void Dispatcher::OnRejected(const Tcb& tcb, const Route& route, const Ending& ending) {
  if (!tcb.is_up() || association_table_.Attend(tcb).OnRejected(route)) return association_table_.Close(tcb, ending);
  context_.Complain("path_rejected", "a rejection of one of an association's paths", route);
}

void Dispatcher::RetryEarlyInits() {
  early_inits_.Release(
      context_.now, [this](AssociationId id) { return !context_.store.table().Find(id); },
      [this](const Datagram& init) { OnPacket(init, Arrival::kDirect); });
}

void Dispatcher::Dispatch(Incoming& incoming) {
  const ChunkType first = incoming.chunks.front().type();
  if (first == ChunkType::kCookieEcho) {
    const Tcb* const tcb = Contain(incoming, [&] { return acceptor_.OnCookieEcho(incoming); });
    incoming.chunks = incoming.chunks.without_front();
    if (!tcb) return;
    CookieAckTurnOf(*tcb) = context_.sink.MarkTurn();
    return Deliver(*tcb, incoming);
  }

  const Tcb* const tcb = context_.store.table().FindByKey(incoming.identity().key());
  if (!tcb || tcb->identity.transport != incoming.route.transport) return OnUnknownTag(incoming);
  if (association_table_.TakePredicted(*tcb, incoming)) return;
  if (tcb->is_up()) return Deliver(*tcb, incoming);
  if (first == ChunkType::kShutdownAck) return AnswerOutOfTheBlue(context_, incoming);  // RFC 9260, 8.5.1 E
  if (first == ChunkType::kHeartbeat) LearnFrom(*tcb, incoming);
  if (incoming.arrival == Arrival::kAnsweredByStandby) return;
  if (Contain(incoming, [&] { return initiator_.OnPacket(*tcb, incoming); })) Deliver(*tcb, incoming);
}

void Dispatcher::OnUnknownTag(const Incoming& incoming) {
  // With quick failover, usrsctp sends a heartbeat behind a repeated COOKIE ECHO. It can overtake, since cookies have a
  // queue of their own, and an ABORT would end the attempt just as we accept it.
  if (IsLoneHeartbeat(incoming.chunks) && acceptor_.MayBeOpening(incoming)) return;

  const Tcb* const tcb = context_.store.table().FindByEndpoint(incoming.endpoint(), incoming.header.tag);
  const wire::Chunk chunk = incoming.chunks.front();
  // While our INIT is unanswered, the packet is of an earlier association. Until the peer drops that, usrsctp may send
  // its INIT ACK to that one's primary address, which may be dead.
  if (!tcb || tcb->state == State::kCookieWait ||
      (!tcb->is_up() && (chunk.type() == ChunkType::kShutdownAck || HasMissedOurAbort(context_, incoming)))) {
    return AnswerOutOfTheBlue(context_, incoming);
  }

  // RFC 9260, 8.5.1 B and C: a peer that has forgotten the association can only hand our packet's tag back.
  const bool reflected = chunk.tag_reflected() && incoming.header.tag == tcb->identity.peer_tag;
  if (reflected && chunk.type() == ChunkType::kAbort) {
    // What left from an address that the association lacks could not be recognised, so the answer says nothing of it.
    if (!tcb->HasLocalAddress(incoming.route.local)) return;
    // A probe that was on its way has found the close complete, and the answer has overtaken the SHUTDOWN COMPLETE.
    if (tcb->state == State::kShutdownAckSent) return association_table_.Close(*tcb, Ending::ForgottenShutdown());
    OnRejected(*tcb, incoming.route, Ending::Aborted(chunk, "the peer does not know it"));
  } else if (reflected && chunk.type() == ChunkType::kShutdownComplete) {
    if (tcb->state == State::kShutdownAckSent) association_table_.Close(*tcb, Ending::ForgottenShutdown());
  } else if (!incoming.replayed()) {
    ++context_.counters.wrong_tags;
    context_.Complain("wrong_tag", "a packet with a wrong verification tag", incoming.route);
  }
}

void Dispatcher::Deliver(const Tcb& tcb, const Incoming& incoming) {
  const bool repeat = IsFirstProbe(tcb, incoming);
  if (IsLoneHeartbeat(incoming.chunks)) {
    const Association* const association = association_table_.Find(tcb.id);
    GiveRoundTripSamples(context_, tcb, incoming, association ? association->data_at_dialled() : kLongAgo,
                         CookieAckTurnOf(tcb));
  }
  LearnFrom(tcb, incoming);
  for (int readings = (incoming.arrival != Arrival::kAnsweredByStandby) + repeat; readings > 0; --readings) {
    if (const Outcome outcome = association_table_.OnPacket(tcb, incoming))
      return association_table_.Close(tcb, *outcome);
  }
}

// Such a heartbeat is answered twice. If the answer were lost we could not tell, and until its next probe, which can be
// a minute away, the peer would not obey Set-Primary.
bool Dispatcher::IsFirstProbe(const Tcb& tcb, const Incoming& incoming) const {
  if (!tcb.steering.offered || !IsLoneHeartbeat(incoming.chunks)) return false;
  const auto side = SideOf(context_.config, incoming.route.local);
  return side && !tcb.steering.HasReached(*side);
}

void Dispatcher::LearnFrom(const Tcb& tcb, const Incoming& incoming) {
  const Route& route = incoming.route;
  if (!tcb.addresses.IndexOf(route.remote)) return;
  // RFC 6951, 5.4: only now that the tag has been checked. A replayed packet may be from before the port changed.
  if (tcb.UdpPortOf(route.local, route.remote) != route.remote_udp_port && !incoming.replayed()) {
    context_.recorder.Record(AddressesChanged{tcb.id, tcb.WithUdpPortOf(route)});
  }
  const auto side = SideOf(context_.config, route.local);
  if (side && !tcb.steering.HasReached(*side) && ShowsAddressInUse(incoming.chunks)) {
    Steering steering = tcb.steering;
    steering.sides_reached |= 1 << Index(*side);
    context_.recorder.Record(SteeringChanged{tcb.id, steering});
  }
}

}  // namespace hitless::sctp
