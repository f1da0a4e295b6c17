#include "sctp/dispatcher.h"

#include "sctp/multihoming/learning.h"
#include "sctp/packets/out_of_the_blue.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {

using wire::ChunkType;

namespace {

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
  if (association_table_.has_dealt_sends()) SettleSendsBefore(incoming);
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

// A packet must not end an association before the sends that it has accepted.
void Dispatcher::SettleSendsBefore(const Incoming& incoming) {
  using enum ChunkType;
  const ChunkType first = incoming.chunks.front().type();
  const bool opens = first == kInit || first == kCookieEcho;
  const Tcb* const tcb = opens ? nullptr : FindByTag(incoming);
  const bool ends = first == kAbort || first == kShutdownComplete;
  if (tcb ? association_table_.MayHaveDealt(tcb->id) : opens || ends) association_table_.Settle();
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
  // A NAT that has seen the handshake end rejects the answer to a late INIT, and still passes the association.
  if (!genuine || wire::SeemsToBeginWith(ChunkType::kInitAck, packet)) return;
  OnRejected(*tcb, quoted.route, {.reason = CloseReason::kPeerAborted, .why = "the peer's host does not speak SCTP"});
}

// RFC 9260 would end the association, whichever path the rejection is for. See Paths::OnRejected.
void Dispatcher::OnRejected(const Tcb& tcb, const Route& route, const Ending& ending, bool through_mate) {
  if (!tcb.is_up() || association_table_.Attend(tcb).OnRejected(route, through_mate))
    return association_table_.Close(tcb, ending);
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
    association_table_.OnCookieAcknowledged(*tcb);
    return DeliverRest(*tcb, incoming);
  }

  const Tcb* const tcb = FindByTag(incoming);
  if (!tcb) return OnUnknownTag(incoming);
  if (tcb->is_up()) {
    NoteSender(*tcb, incoming);
    return association_table_.OnPacket(*tcb, incoming);
  }
  if (first == ChunkType::kShutdownAck) return AnswerOutOfTheBlue(context_, incoming);  // RFC 9260, 8.5.1 E
  if (first == ChunkType::kHeartbeat) LearnFrom(context_, *tcb, incoming);
  if (incoming.arrival == Arrival::kAnsweredByStandby) return;
  if (Contain(incoming, [&] { return initiator_.OnPacket(*tcb, incoming); })) DeliverRest(*tcb, incoming);
}

void Dispatcher::OnUnknownTag(const Incoming& incoming) {
  // With quick failover, usrsctp sends a heartbeat behind a repeated COOKIE ECHO. It can overtake, since cookies have a
  // queue of their own, and an ABORT would end the attempt just as we accept it.
  if (incoming.is_lone_heartbeat() && acceptor_.MayBeOpening(incoming)) return;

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
    // Likewise if the peer has accepted and at once ended it: the answer has overtaken the COOKIE ACK, and is no
    // refusal.
    if (initiator_.HasEchoedOnlyElsewhere(*tcb, incoming.route)) return;
    // It may be from before the path began to work. If it still holds, our own packets will draw another.
    if (incoming.may_be_a_copy() && tcb->is_up()) return;
    OnRejected(*tcb, incoming.route, Ending::Aborted(chunk, "the peer does not know it"), incoming.through_mate());
  } else if (reflected && chunk.type() == ChunkType::kShutdownComplete) {
    if (tcb->state == State::kShutdownAckSent) association_table_.Close(*tcb, Ending::ForgottenShutdown());
  } else if (!incoming.replayed()) {
    ++context_.counters.wrong_tags;
    context_.Complain("wrong_tag", "a packet with a wrong verification tag", incoming.route);
  }
}

const Tcb* Dispatcher::FindByTag(const Incoming& incoming) const {
  const Tcb* const tcb = context_.store.table().FindByKey(incoming.identity().key());
  return tcb && tcb->identity.transport == incoming.route.transport ? tcb : nullptr;
}

void Dispatcher::NoteSender(const Tcb& tcb, const Incoming& incoming) {
  if (tcb.addresses.IndexOf(incoming.route.remote)) evidence_ = Evidence::kPeer;
}

void Dispatcher::DeliverRest(const Tcb& tcb, const Incoming& incoming) {
  NoteSender(tcb, incoming);
  association_table_.OnRestOfPacket(tcb, incoming);
}

}  // namespace hitless::sctp
