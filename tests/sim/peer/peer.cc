#include "peer/peer.h"

#include "peer/authentication.h"

namespace hitless::sim {

constexpr uint16_t kIpv4Address = 5;
constexpr uint16_t kIpv6Address = 6;
constexpr uint16_t kStateCookie = 7;
constexpr size_t kHandshakeTries = 12;

Peer::Peer(Run& run, Witness& witness, PeerProfile profile, std::vector<IpAddress> gateway, uint16_t gateway_port,
           PeerAssociation::Transmit transmit)
    : run_(run),
      witness_(witness),
      profile_(std::move(profile)),
      gateway_(std::move(gateway)),
      gateway_port_(gateway_port),
      name_(fmt::format("peer{}", profile_.port % 100)),
      alarm_(run, [this] { Service(); }),
      dials_(run.dice.Below(2)) {
  transmit_ = [this, transmit](const IpAddress& to, const Packet& packet) {
    if (run_.tracing()) run_.Trace(name_, "-> {} {}", to.ToString(), packet.ToString());
    transmit(to, packet);
  };
  if (!profile_.listens) alarm_.NoLaterThan(dial_due_ = run_.now() + run_.dice.Spread(1ms, 1s));
}

void Peer::Act(const std::function<void(PeerAssociation&)>& action) {
  if (!association_) return;
  action(*association_);
  Service();
}

void Peer::Restart() {
  if (association_) End(Ending::kByChoice);
}

void Peer::OnPacket(const IpAddress& from, ByteView bytes) {
  const auto packet = Packet::Parse(bytes);
  run_.Require(packet.has_value(), "{} got a malformed packet", name_);
  if (run_.tracing()) run_.Trace(name_, "<- {} {}", from.ToString(), packet->ToString());
  constexpr uint16_t kDiscardPort = 9;  // Nothing listens there, and only a stateless probe may come.
  if (packet->destination_port == kDiscardPort && packet->chunks.size() == 1 && packet->Has(ChunkType::kShutdownAck))
    return OnOutOfTheBlue(from, *packet);
  run_.Require(packet->destination_port == profile_.port, "{} got a packet for another port", name_);
  Dispatch(from, *packet);
  Service();
}

void Peer::Dispatch(const IpAddress& from, const Packet& packet) {
  if (packet.Has(ChunkType::kInit)) return OnInit(from, packet);
  if (packet.Has(ChunkType::kCookieEcho)) OnCookieEcho(packet);
  if (association_ && packet.source_port != association_->terms().gateway_port) return OnOutOfTheBlue(from, packet);
  if (handshake_) OnHandshakePacket(from, packet);
  if (association_) {
    if (Verifies(packet, association_->terms())) association_->OnPacket(from, packet);
  } else if (!handshake_ || packet.Has(ChunkType::kShutdownAck)) {  // 8.5.1 E
    OnOutOfTheBlue(from, packet);
  }
}

// 8.5 and 8.5.1.
bool Peer::Verifies(const Packet& packet, const Terms& terms) const {
  const Chunk& first = packet.chunks.front();
  const bool may_reflect = first.type == ChunkType::kAbort || first.type == ChunkType::kShutdownComplete;
  return packet.tag == (may_reflect && (first.flags & kTagReflected) ? terms.gateway_tag : terms.own_tag);
}

void Peer::OnHandshakePacket(const IpAddress& from, const Packet& packet) {
  if (!Verifies(packet, handshake_->terms)) return;
  if (packet.Has(ChunkType::kAbort)) return End(Ending::kRefused);
  if (handshake_->cookie.empty() && packet.Has(ChunkType::kInitAck)) {
    handshake_->cookie = ReadInit(from, packet, handshake_->terms);
    run_.Require(!handshake_->cookie.empty(), "an INIT ACK has no cookie");
    handshake_->tries = 0;
    dial_due_ = run_.now();
  } else if (!handshake_->cookie.empty() && packet.Has(ChunkType::kCookieAck)) {
    Establish(Terms(handshake_->terms));
  }
}

void Peer::OnInit(const IpAddress& from, const Packet& packet) {
  run_.Require(profile_.listens && packet.tag == 0 && packet.chunks.size() == 1, "{} got a wrong INIT", name_);
  if (association_ && association_->awaits_shutdown_complete()) return;  // 9.2
  Terms terms = DrawTerms();
  ReadInit(from, packet, terms);
  const Offer offer{terms, conversation_, witness_.FailedDials()};
  const Terms& offered = offers_.try_emplace(terms.gateway_tag, offer).first->second.terms;
  Writer init_ack = WriteInit(offered);
  init_ack.Tlv(kStateCookie, Writer{}.U32(offered.gateway_tag).bytes);
  transmit_(from, {profile_.port, packet.source_port, offered.gateway_tag, {{ChunkType::kInitAck, 0, init_ack.bytes}}});
}

void Peer::OnCookieEcho(const Packet& packet) {
  const auto found = offers_.find(Reader(packet.chunks.front().value).U32());
  run_.Require(found != offers_.end() && packet.tag == found->second.terms.own_tag, "{} got a wrong cookie", name_);
  const Offer& offer = found->second;
  if (association_ && (offer.during != conversation_ || association_->awaits_shutdown_complete())) return;
  if (!offers_taken_.insert(found->first).second) return;
  if (association_) End(Ending::kRestarted);
  conversation_ = witness_.OnBegan(profile_.port, offer.failed_dials);
  Establish(offer.terms);
}

void Peer::OnOutOfTheBlue(const IpAddress& from, const Packet& packet) {
  for (const ChunkType quiet :
       {ChunkType::kAbort, ChunkType::kShutdownComplete, ChunkType::kCookieAck, ChunkType::kError}) {
    if (packet.Has(quiet)) return;
  }
  const ChunkType answer = packet.Has(ChunkType::kShutdownAck) ? ChunkType::kShutdownComplete : ChunkType::kAbort;
  transmit_(from, {packet.destination_port, packet.source_port, packet.tag, {{answer, kTagReflected}}});
}

Terms Peer::DrawTerms() {
  const auto tag = static_cast<uint32_t>(run_.dice.Next() | 1);
  const auto tsn = static_cast<uint32_t>(run_.dice.Percent(30) ? -run_.dice.Below(40) : run_.dice.Next());
  return {.own_tag = tag, .own_tsn = {tsn}, .gateway_port = gateway_port_};
}

Writer Peer::WriteInit(const Terms& terms) const {
  Writer init;
  init.U32(terms.own_tag).U32(profile_.window).U16(profile_.streams).U16(profile_.streams).U32(terms.own_tsn.value);
  for (const IpAddress& address : profile_.addresses) {
    init.Tlv(address.family() == Family::kIpv4 ? kIpv4Address : kIpv6Address, address.bytes());
  }
  if (profile_.offers_asconf) Append(init.bytes, OfferOfAsconf());
  return init;
}

Bytes Peer::ReadInit(const IpAddress& from, const Packet& packet, Terms& terms) const {
  Reader reader(packet.chunks.front().value);
  terms.gateway_port = packet.source_port;
  terms.gateway_tag = reader.U32();
  terms.gateway_window = reader.U32();
  reader.U16();
  terms.outbound_streams = std::min(profile_.streams, reader.U16());
  terms.gateway_tsn = {reader.U32()};
  const auto parameters = ParseParameters(reader.rest());
  run_.Require(reader.ok() && parameters && terms.gateway_tag != 0, "{} got a malformed INIT or INIT ACK", name_);

  Bytes cookie;
  if (profile_.offers_asconf) terms.shared_key = SharedKey(*parameters);
  terms.gateway_addresses = {from};
  for (const auto& [type, value] : *parameters) {
    if (type == kStateCookie) Append(cookie, value);
    const auto address = type == kIpv4Address || type == kIpv6Address ? IpAddress::FromBytes(value) : std::nullopt;
    if (address && *address != from) terms.gateway_addresses.push_back(*address);
  }
  run_.Require(terms.gateway_addresses.size() == gateway_.size(), "a handshake does not list every gateway address");
  return cookie;
}

// Tries the gateway's addresses in turn.
void Peer::Dial() {
  if (handshake_ && handshake_->tries == kHandshakeTries) return End(Ending::kByChoice);
  if (!handshake_) {
    conversation_ = witness_.OnBegan(profile_.port, witness_.FailedDials());
    handshake_ = {DrawTerms()};
  }
  const Terms& terms = handshake_->terms;
  const size_t tries = handshake_->tries++;
  if (handshake_->cookie.empty()) {
    const Chunk init{ChunkType::kInit, 0, WriteInit(terms).bytes};
    transmit_(gateway_[dials_++ % gateway_.size()], {profile_.port, gateway_port_, 0, {init}});
  } else {
    const Chunk echo{ChunkType::kCookieEcho, 0, handshake_->cookie};
    transmit_(terms.gateway_addresses.front(), {profile_.port, gateway_port_, terms.gateway_tag, {echo}});
  }
  dial_due_ = run_.now() + std::min(profile_.rto_min * (tries < 4 ? 1 : 1 << (tries - 2)), profile_.rto_max);
}

void Peer::Establish(const Terms& terms) {
  run_.Trace(name_, "conversation {} is established", conversation_);
  witness_.OnEstablished(conversation_);
  handshake_.reset();
  dial_due_ = kNever;
  association_ = std::make_unique<PeerAssociation>(run_, witness_, profile_, conversation_, terms, transmit_);
}

void Peer::End(Ending ending) {
  handshake_.reset();
  association_.reset();
  witness_.OnEnded(conversation_, ending);
  if (!profile_.listens) alarm_.NoLaterThan(dial_due_ = run_.now() + run_.dice.Spread(1ms, 300ms));
}

void Peer::Service() {
  if (run_.now() >= dial_due_) Dial();
  if (dial_due_ != kNever) alarm_.NoLaterThan(dial_due_);
  if (!association_) return;
  const Instant next = association_->Service();
  if (const auto ending = association_->ending()) return End(*ending);
  alarm_.NoLaterThan(next);
}

}  // namespace hitless::sim
