#include "hostile_peer.h"

#include "sctp/packets/hmac.h"

namespace hitless::sctp::testing {

using wire::ChunkType;
using wire::ParameterType;

HostilePeer::HostilePeer(Gateway& gateway, sim::Dice& dice, size_t number, Deliver deliver)
    : gateway_(gateway), dice_(dice), is_dialled_(number == 0), deliver_(std::move(deliver)) {
  for (const auto& of_side : gateway.config.addresses) {
    gateways_addresses_.insert(gateways_addresses_.end(), of_side.begin(), of_side.end());
  }
  peer_.port += number > 0 && dice.Percent(50);
  peer_.route = {gateways_addresses_[0], kHostileAddresses[number], 9899};
  peer_.tag = {static_cast<uint32_t>(0x1000 * (number + 1))};
}

const Tcb* HostilePeer::tcb() const {
  return gateway_.store().table().FindByKey(
      Identity{Transport::kUdp, kServicePort, peer_.port, peer_.gateway_tag}.key());
}

IpAddress HostilePeer::AnyAddress() {
  if (dice_.Percent(95)) return AnyOf(kHostileAddresses);
  return dice_.OneOf({Ip("0.0.0.0"), Ip("::"), Ip("127.0.0.1"), Ip("224.0.0.1"), kBystander, gateways_addresses_[0]});
}

// It names any address, but cannot send from the bystander's.
Route HostilePeer::DrawRoute() {
  Route& route = peer_.route;
  const Tcb* const own = tcb();
  if (dice_.Percent(30) || (own && !own->addresses.IndexOf(route.remote))) {
    route.remote = own && dice_.Percent(90) ? own->addresses.list[dice_.Below(own->addresses.list.size())].ip
                                            : AnyOf(kHostileAddresses);
  }
  if (dice_.Percent(20) || route.local.family() != route.remote.family()) {
    std::vector<IpAddress> reachable = gateways_addresses_;
    std::erase_if(reachable, [&](const IpAddress& each) { return each.family() != route.remote.family(); });
    if (!reachable.empty()) route.local = AnyOf(reachable);
  }
  if (route.local.family() != route.remote.family() || route.remote == kBystander) {
    route = {gateways_addresses_[0], kHostileAddresses[dice_.Below(4)], 9899};
  }
  if (dice_.Percent(3)) route.remote_udp_port = 9899 + dice_.Below(2);
  return route;
}

void HostilePeer::Move() {
  const Tcb* const own = tcb();
  if (!own || dice_.Percent(own->is_up() ? 1 : 70)) return Handshake();
  Bytes chunks;
  wire::Writer writer(chunks);
  bool needs_auth = false;
  for (size_t left = dice_.Percent(70) ? 1 : 1 + dice_.Below(3); left > 0; --left)
    needs_auth |= WriteChunk(*own, writer);
  writer.Pad();
  if (needs_auth && !own->authentication.key.empty()) {
    Bytes covered, value{0, 0, 0, 1};
    value.resize(24);
    wire::Writer(covered).PutChunk(ChunkType::kAuth, value);
    Append(covered, chunks);
    std::ranges::copy(Hmac(HmacAlgorithm::kSha1, own->authentication.key, {covered}), covered.begin() + 8);
    chunks = covered;
  }
  Send(dice_.Percent(98) ? peer_.gateway_tag : peer_.tag, [&](wire::Writer& packet) { packet.Put(chunks); });
}

// It opens, restarts, collides with a dial, or answers one.
void HostilePeer::Handshake() {
  const auto is_in = [&](State state) { return tcb() && tcb()->state == state && dice_.Percent(60); };
  if (is_in(State::kCookieEchoed)) return Send(peer_.gateway_tag, peer_.Plain(ChunkType::kCookieAck));
  peer_.tag.value += dice_.Percent(60);
  peer_.initial_tsn = {dice_.OneOf<uint32_t>({0, 0xfffffffe, 0x7ffffffe, static_cast<uint32_t>(dice_.Next())})};
  peer_.streams = dice_.OneOf({1, 4, 65535});
  peer_.window = dice_.OneOf({1500, 1 << 20});
  peer_.offers_asconf = dice_.Percent(90);
  peer_.demands_auth_of = dice_.Percent(80) ? Bytes{} : Bytes{0, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  if (dice_.Percent(50)) {
    peer_.other_addresses.resize(dice_.Below(4));
    for (IpAddress& address : peer_.other_addresses) address = AnyAddress();
  }
  if (is_in(State::kCookieWait)) return Send(peer_.gateway_tag, peer_.Init(ChunkType::kInitAck));
  Send({}, peer_.Init());
  if (dice_.Percent(90)) deliver_(peer_.route, peer_.Build(peer_.gateway_tag, peer_.CookieEcho()));
}

bool HostilePeer::WriteChunk(const Tcb& tcb, wire::Writer& writer) {
  enum Kind { kOrdered, kUnordered, kSack, kGaps, kAsconf, kAsconfAck, kHeartbeatAck, kRare };
  const int kind = dice_.Percent(3) ? kRare : chunks_.Draw();
  if (kind == kOrdered || kind == kUnordered) {
    WriteData(tcb, kind == kUnordered, writer);
  } else if (kind == kSack || kind == kGaps) {
    WriteSack(tcb, kind == kGaps ? dice_.Below(4) : 0, writer);
  } else if (kind == kAsconf) {
    WriteAsconf(tcb, writer);
    return true;
  } else if (kind == kAsconfAck && (tcb.steering.requested || dice_.Percent(1))) {
    WriteAsconfAck(tcb, writer);
    return true;
  } else if (kind == kHeartbeatAck && !heartbeats_.empty()) {
    writer.PutChunk(ChunkType::kHeartbeatAck, dice_.Percent(70) ? heartbeats_.back() : AnyOf(heartbeats_));
  } else if (kind == kRare) {
    WriteRareChunk(tcb, writer);
  } else {
    ScriptedPeer::Heartbeat()(writer);
  }
  return false;
}

void HostilePeer::WriteData(const Tcb& tcb, bool unordered, wire::Writer& writer) {
  const auto& [received, next_ssn] = tcb.inbound;
  Tsn tsn = received.cumulative().next();
  if (dice_.Percent(50)) {
    tsn = dice_.Percent(50) ? received.highest() + 1 + dice_.Below(2)
                            : received.cumulative() + dice_.Below(dice_.Percent(90) ? 12 : 9000);
  }
  wire::Data data{.tsn = Wrap(tsn), .unordered = unordered, .immediate = dice_.Percent(20)};
  data.stream = dice_.Below(dice_.Percent(97) ? std::min<size_t>(3, next_ssn.size()) : 300);
  if (data.stream < next_ssn.size()) {
    const int64_t ahead = static_cast<int64_t>(tsn - received.cumulative()) - 1;
    data.ssn = next_ssn[data.stream] + (dice_.Percent(percent_in_order_) ? ahead % 8000 : int64_t(dice_.Below(4)));
  }
  if (!dice_.Percent(percent_in_order_)) {
    data.beginning = dice_.Percent(50);
    data.ending = dice_.Percent(50);
  }
  const size_t largest = dice_.Percent(90) ? 100 : dice_.Percent(90) ? 1400 : 20'000;
  const Bytes payload(dice_.Percent(99) ? 1 + dice_.Below(largest) : dice_.Below(2), 'x');
  data.payload = payload;
  data.Write(writer);
}

void HostilePeer::WriteSack(const Tcb& tcb, size_t gaps, wire::Writer& writer) {
  const OutboundPosition& sent = tcb.outbound.position();
  const uint64_t reach = (sent.horizon - sent.acknowledged) + (dice_.Percent(1) ? 2 : 0);
  wire::Sack sack{Wrap(sent.acknowledged + (dice_.Percent(50) ? 0 : dice_.Below(reach)))};
  sack.cumulative.value -= dice_.Percent(3);
  sack.window = dice_.OneOf<uint32_t>({0, 100, 1500, 20'000, 1 << 20, 1 << 20, UINT32_MAX});
  for (uint16_t from = 1; sack.gaps.size() < gaps;) {
    const uint16_t start = from + dice_.Below(3), end = start + dice_.Below(4);
    sack.gaps.push_back({start, end});
    from = dice_.Percent(90) ? end + 1 : 0;
  }
  sack.Write(writer);
}

void HostilePeer::WriteAsconf(const Tcb& tcb, wire::Writer& writer) {
  writer.NestChunk(ChunkType::kAsconf, 0, [&] {
    writer.Put32(tcb.peer_asconf.serial.value + (dice_.Percent(90) ? 1 : dice_.Below(3)));
    wire::WriteAddress(writer, kHostileAddresses[0]);
    for (uint32_t request = 1 + dice_.Below(3); request > 0; --request) {
      const auto known =
          dice_.OneOf({ParameterType::kAddAddress, ParameterType::kDeleteAddress, ParameterType::kSetPrimary});
      writer.NestParameter(dice_.Percent(97) ? known : static_cast<ParameterType>(dice_.Next()), [&] {
        writer.Put32(request);
        wire::WriteAddress(writer, AnyAddress());
      });
    }
  });
}

void HostilePeer::WriteAsconfAck(const Tcb& tcb, wire::Writer& writer) {
  writer.NestChunk(ChunkType::kAsconfAck, 0, [&] {
    writer.Put32(tcb.steering.serial.value - dice_.Percent(10));
    if (dice_.Percent(90)) return;
    writer.NestParameter(ParameterType::kErrorIndication, [&] { writer.Put32(0xc001 + dice_.Below(4)); });
  });
}

// Most of these end the association.
void HostilePeer::WriteRareChunk(const Tcb& tcb, wire::Writer& writer) {
  using enum ChunkType;
  const OutboundPosition& sent = tcb.outbound.position();
  switch (dice_.Below(4)) {
    case 0:
      return wire::Shutdown{Wrap(sent.acknowledged + dice_.Below(sent.horizon - sent.acknowledged))}.Write(writer);
    case 1: {
      const ChunkType type = dice_.OneOf({kShutdownAck, kShutdownComplete, kAbort, kCookieAck});
      return writer.PutChunk(type, {}, dice_.Percent(20));
    }
    case 2:
      return writer.NestChunk(kError, 0, [&] {
        writer.PutCause(wire::CauseCode(dice_.OneOf({1, 3, 6})), Bytes{0xc1, 0, 0, 4});
      });
    default:
      Bytes junk(dice_.Below(dice_.Percent(90) ? 30 : 20'000));
      for (uint8_t& byte : junk) byte = dice_.Percent(50) ? 0 : dice_.Next();
      const auto type = static_cast<ChunkType>(dice_.Below(dice_.Percent(50) ? 16 : 256));
      writer.PutChunk(type, junk, dice_.Below(16));
  }
}

void HostilePeer::Hear(const SentPacket& sent) {
  const wire::Packet packet = wire::Packet::Parse(sent.bytes).value();
  if (packet.header.destination_port != peer_.port) return;
  const bool has_our_tag = packet.header.tag == peer_.tag;
  const ChunkType first = packet.chunks.front().type();
  if (first == ChunkType::kInit ? is_dialled_ : first == ChunkType::kInitAck && has_our_tag) {
    gateway_.sent = {sent};
    peer_.Take();
  }
  const auto heartbeat = packet.chunks.Find(ChunkType::kHeartbeat);
  if (!heartbeat || !has_our_tag || sent.route.local.family() != sent.route.remote.family()) return;
  const Bytes& value = heartbeats_.emplace_back(heartbeat->value().begin(), heartbeat->value().end());
  if (!dice_.Percent(percent_answered_)) return;
  answers_.emplace_back(sent.route, peer_.Build(peer_.gateway_tag, peer_.Plain(ChunkType::kHeartbeatAck, value)));
}

void HostilePeer::AnswerHeartbeats() {
  for (const auto& [route, packet] : std::exchange(answers_, {})) deliver_(route, packet);
}

}  // namespace hitless::sctp::testing
