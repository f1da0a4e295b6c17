#include "sctp/prober.h"

#include <absl/algorithm/container.h>

#include "sctp/multihoming/heartbeat_info.h"
#include "sctp/multihoming/routes.h"
#include "sctp/packets/bundler.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {
namespace {

constexpr Epoch kEpochOfProbes{};  // No engine has it, so none takes the answer for its own.
constexpr size_t kMostDraws = 64;
constexpr size_t kQuestionsRemembered = 512;
constexpr size_t kQuestionsToSuspectFirewall = 4;
constexpr size_t kMostAcquaintances = 8;

bool SeemsToBeShutdownComplete(ByteView packet) {
  return packet.size() > wire::CommonHeader::kSize &&
         wire::ChunkType{packet[wire::CommonHeader::kSize]} == wire::ChunkType::kShutdownComplete;
}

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

}  // namespace

bool Prober::Survey(const Store& store) {
  const TcbTable& table = store.table();
  for (size_t place = 0; place < std::min(table.size(), kMostAcquaintances / 2); ++place) {
    const Tcb& tcb = table.At(place);
    has_had_association_ |= tcb.is_up();
    Acquaintance& known = Meet(NameOfPeer(tcb));
    if (known.state >= tcb.state) continue;
    known.port = tcb.identity.peer_port;
    known.local_port = tcb.identity.local_port;
    known.dscp = tcb.group.dscp;
    known.routes = RoutesToProbe(config_, config_.side, tcb);
    known.state = tcb.state;
  }
  for (size_t place = 0; place < std::min(table.size(), kMostDraws); ++place) {
    if (TakesHeartbeats(table.At(place))) return true;
  }
  return table.size() > kMostDraws;
}

void Prober::NoteCaller(const Datagram& datagram) {
  if (has_had_association_ || !IsUnicast(datagram.route.remote) || Find(datagram.route.remote)) return;
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet || !packet->chunks.Find(wire::ChunkType::kInit) || !wire::HasValidChecksum(datagram.packet)) return;
  Acquaintance& caller = Meet(datagram.route.remote);
  caller.port = packet->header.source_port;
  caller.local_port = packet->header.destination_port;
  caller.routes = {datagram.route};
}

Prober::Acquaintance* Prober::Find(const IpAddress& peer) {
  const auto found = std::ranges::find(acquaintances_, peer, &Acquaintance::peer);
  return found == acquaintances_.end() ? nullptr : &*found;
}

Prober::Acquaintance& Prober::Meet(const IpAddress& peer) {
  if (Acquaintance* const known = Find(peer)) return *known;
  if (acquaintances_.size() == kMostAcquaintances) acquaintances_.erase(acquaintances_.begin());
  return acquaintances_.emplace_back(Acquaintance{peer});
}

// One association each of different peers. Those that are known to use our address come first.
std::vector<const Tcb*> Prober::Draw(const TcbTable& table, size_t peers) {
  std::vector<const Tcb*> acquainted;
  std::vector<const Tcb*> others;
  const uint64_t start = table.size() > 0 ? random_.Next() : 0;
  for (size_t draw = 0; draw < std::min(table.size(), kMostDraws) && acquainted.size() < peers; ++draw) {
    const Tcb& tcb = table.At((table.size() > kMostDraws ? random_.Next() : start / 2 + draw) % table.size());
    if (!TakesHeartbeats(tcb) || RoutesToProbe(config_, config_.side, tcb).empty()) continue;
    std::vector<const Tcb*>& drawn = tcb.steering.HasReached(config_.side) ? acquainted : others;
    const auto has_that_peer = [&](const Tcb* other) { return other->account.account == tcb.account.account; };
    if (absl::c_none_of(drawn, has_that_peer)) drawn.push_back(&tcb);
  }
  acquainted.insert(acquainted.end(), others.begin(), others.end());
  acquainted.resize(std::min(acquainted.size(), peers));
  return acquainted;
}

std::span<const Datagram> Prober::Ask(const Store& store, size_t peers, Instant now, bool insist) {
  packets_.clear();
  probes_.clear();
  const std::vector<const Tcb*> drawn = Draw(store.table(), peers);
  for (const Tcb* tcb : drawn) {
    for (const Route& route : RoutesToProbe(config_, config_.side, *tcb)) {
      probes_.push_back(MakeHeartbeat(store, *tcb, route, now, /*full_size=*/false));
    }
  }
  if (insist) AskStatelessly(store, drawn, peers, now);
  return probes_;
}

Datagram Prober::AskAt(const Store& store, const Tcb& tcb, const Route& route, Instant now, bool full_size) {
  packets_.clear();
  return MakeHeartbeat(store, tcb, route, now, full_size);
}

Datagram Prober::AskAt(const IpAddress& peer, uint16_t port, uint8_t dscp, const Route& route, Instant now,
                       size_t size) {
  packets_.clear();
  const VerificationTag tag =
      NoteQuestion({now, peer, route.local, route.remote, /*full_size=*/size > 0, /*stateless=*/true});
  return {.route = route, .packet = MakeStateless(kStatelessPort, port, tag, size), .dscp = dscp};
}

VerificationTag Prober::NoteQuestion(const Answer& answer) {
  if (questions_.size() == kQuestionsRemembered) questions_.pop_front();
  return questions_.emplace_back(Question{{static_cast<uint32_t>(random_.Next()) | 1}, answer}).tag;
}

ByteView Prober::MakeStateless(uint16_t from_port, uint16_t to_port, VerificationTag tag, size_t size) {
  Bytes& packet = packets_.emplace_back();
  wire::Writer writer = wire::BeginPacket(packet, {from_port, to_port, tag});
  writer.PutChunk(wire::ChunkType::kShutdownAck);
  if (size > 0) writer.PutChunk(wire::ChunkType::kPad, Bytes(size - writer.size() - wire::kTlvHeaderSize));
  return wire::SealPacket(packet);
}

Datagram Prober::MakeHeartbeat(const Store& store, const Tcb& tcb, const Route& route, Instant now, bool full_size) {
  PacketBuilder packet(tcb, packets_.emplace_back());
  wire::Writer& writer = packet.WriterFor(wire::ChunkType::kHeartbeat);
  const size_t padding = full_size ? tcb.max_packet_size() - writer.size() - HeartbeatInfo::kChunkSize : 0;
  HeartbeatInfo{kEpochOfProbes, route.local, route.remote, now, padding}.WriteChunk(writer, store.secret(),
                                                                                    tcb.identity);
  return {.route = route, .packet = packet.Seal(), .dscp = tcb.group.dscp};
}

// It spares the peers that have shown that their association is established, and all of them if there are enough.
void Prober::AskStatelessly(const Store& store, const std::vector<const Tcb*>& drawn, size_t peers, Instant now) {
  const auto is_established = [&](const Acquaintance& known) {
    const Tcb* const answered = store.table().Find(known.answered_on);
    const auto shows_it = [&](const Tcb* tcb) { return NameOfPeer(*tcb) == known.peer && !HasCarriedNothing(*tcb); };
    return (answered && TakesHeartbeats(*answered)) || absl::c_any_of(drawn, shows_it);
  };
  const auto has_carried = [](const Tcb* tcb) { return !HasCarriedNothing(*tcb); };
  if (drawn.size() == peers && (absl::c_any_of(drawn, has_carried) || absl::c_any_of(acquaintances_, is_established))) {
    return;
  }
  const VerificationTag tag = NoteQuestion({.asked_at = now, .stateless = true});
  for (const Acquaintance& known : acquaintances_) {
    if (is_established(known)) continue;
    const auto ask = [&](uint16_t from_port, uint16_t to_port) {
      const ByteView sealed = MakeStateless(from_port, to_port, tag);
      for (const Route& route : known.routes) probes_.push_back({.route = route, .packet = sealed, .dscp = known.dscp});
    };
    ask(kStatelessPort, known.port);
    if (SeemsFirewalled()) ask(known.local_port, kStatelessPort);
  }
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
  if (SeemsToBeShutdownComplete(datagram.packet)) return AnsweredStatelessly(datagram);
  if (!SeemsToHoldHeartbeatAck(datagram.packet)) return std::nullopt;
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet) return std::nullopt;
  const Tcb* const tcb = store.table().FindByKey(Incoming{datagram.route, packet->header}.identity().key());
  const auto answer = packet->chunks.Find(wire::ChunkType::kHeartbeatAck);
  if (!tcb || !answer || !wire::HasValidChecksum(datagram.packet)) return std::nullopt;
  const auto info = HeartbeatInfo::Read(*answer, store.secret(), tcb->identity);
  // With shadowing, the answers to the mate's probes reach us too.
  if (!info || info->epoch != kEpochOfProbes || SideOf(config_, info->local) != config_.side) return std::nullopt;
  if (Acquaintance* const known = Find(NameOfPeer(*tcb))) known->answered_on = tcb->id;
  return Answer{info->sent_at,     NameOfPeer(*tcb),    info->local, info->remote,
                info->padding > 0, /*stateless=*/false, tcb->id};
}

}  // namespace hitless::sctp
