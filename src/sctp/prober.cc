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

// A peer that is further into a shutdown may forget the association before the probe arrives, and would abort it.
bool MayBeProbed(const Tcb& tcb, const ProbeTerms& terms) {
  if (terms.last_resort) return tcb.is_up();
  const State state = terms.revealed ? terms.revealed->Of(tcb) : tcb.state;
  return state == State::kEstablished || state == State::kShutdownPending;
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

bool Prober::HasAnyoneToAsk(const Store& store, const ProbeTerms& terms) {
  const TcbTable& table = store.table();
  for (size_t place = 0; place < std::min(table.size(), kMostDraws); ++place) {
    if (MayBeProbed(table.At(place), terms)) return true;
  }
  return table.size() > kMostDraws;
}

// One association each of different peers. Those that are known to use our address come first.
std::vector<const Tcb*> Prober::Draw(const TcbTable& table, size_t peers, const ProbeTerms& terms) {
  std::vector<const Tcb*> acquainted;
  std::vector<const Tcb*> others;
  const uint64_t start = table.size() > 0 ? random_.Next() : 0;
  for (size_t draw = 0; draw < std::min(table.size(), kMostDraws) && acquainted.size() < peers; ++draw) {
    const Tcb& tcb = table.At((table.size() > kMostDraws ? random_.Next() : start / 2 + draw) % table.size());
    const IpAddress& peer = tcb.addresses.list.front().ip;
    if (!MayBeProbed(tcb, terms) || RoutesToProbe(config_, config_.side, tcb).empty()) continue;
    std::vector<const Tcb*>& drawn = tcb.steering.HasReached(config_.side) ? acquainted : others;
    const auto has_that_peer = [&](const Tcb* other) { return other->addresses.list.front().ip == peer; };
    if (absl::c_none_of(drawn, has_that_peer)) drawn.push_back(&tcb);
  }
  acquainted.insert(acquainted.end(), others.begin(), others.end());
  acquainted.resize(std::min(acquainted.size(), peers));
  return acquainted;
}

std::span<const Datagram> Prober::Ask(const Store& store, size_t peers, Instant now, const ProbeTerms& terms) {
  packets_.clear();
  probes_.clear();
  for (const Tcb* tcb : Draw(store.table(), peers, terms)) {
    for (const Route& route : RoutesToProbe(config_, config_.side, *tcb)) {
      PacketBuilder packet(*tcb, packets_.emplace_back());
      if (terms.finish_handshakes && HasCarriedNothing(*tcb)) {
        packet.WriterFor(wire::ChunkType::kCookieAck).PutChunk(wire::ChunkType::kCookieAck, {});
      }
      HeartbeatInfo{kEpochOfProbes, route.local, route.remote, now}.WriteChunk(
          packet.WriterFor(wire::ChunkType::kHeartbeat), store.secret(), tcb->identity);
      probes_.push_back({.route = route, .packet = packet.Seal(), .dscp = tcb->group.dscp});
    }
  }
  return probes_;
}

std::optional<Instant> Prober::Answered(const Store& store, const Datagram& datagram) const {
  if (!SeemsToHoldHeartbeatAck(datagram.packet)) return std::nullopt;
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet) return std::nullopt;
  const Tcb* const tcb = store.table().FindByKey(Incoming{datagram.route, packet->header}.identity().key());
  const auto answer = packet->chunks.Find(wire::ChunkType::kHeartbeatAck);
  if (!tcb || !answer || !wire::HasValidChecksum(datagram.packet)) return std::nullopt;
  const auto info = HeartbeatInfo::Read(*answer, store.secret(), tcb->identity);
  // With shadowing, the answers to the mate's probes reach us too.
  if (!info || info->epoch != kEpochOfProbes || SideOf(config_, info->local) != config_.side) return std::nullopt;
  return info->sent_at;
}

}  // namespace hitless::sctp
