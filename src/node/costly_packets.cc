#include "node/costly_packets.h"

#include "sctp/state/store.h"
#include "wire/packet.h"

namespace hitless::node {
namespace {

constexpr size_t kCostlyQueue = 32 * kKiB;
constexpr size_t kMostCostlyOfOne = 8 * kMiB;
constexpr size_t kMostCostlyOfAll = 32 * kMiB;

size_t RoomOf(const PacketQueue::Entry& entry) { return sizeof entry + entry.packet.size(); }

std::optional<uint32_t> TsnInHole(const sctp::Tcb& tcb, ByteView bytes) {
  const sctp::ReceivedTsns& received = tcb.inbound.received;
  const auto packet = received.ranges().empty() ? std::nullopt : wire::Packet::Parse(bytes);
  if (!packet) return std::nullopt;
  for (const wire::Chunk chunk : packet->chunks) {
    const auto data = chunk.type() == wire::ChunkType::kData ? wire::Data::Parse(chunk) : std::nullopt;
    if (!data) continue;
    const sctp::Tsn tsn = sctp::Unwrap(data->tsn, received.cumulative());
    if (tsn < received.highest() && !received.Contains(tsn)) return data->tsn.value;
  }
  return std::nullopt;
}

}  // namespace

std::optional<CostlyPackets::Name> CostlyPackets::NameOf(const sctp::Store& store, const sctp::Datagram& datagram) {
  const bool may_end = wire::SeemsToBeginWith(wire::ChunkType::kAbort, datagram.packet) ||
                       wire::SeemsToBeginWith(wire::ChunkType::kCookieEcho, datagram.packet);
  if (!may_end && store.held_bytes() <= kCostlyQueue) return std::nullopt;
  const sctp::Tcb* tcb = sctp::AddresseeOf(store, datagram);
  if (tcb == nullptr && !may_end) return std::nullopt;
  const wire::CommonHeader header = wire::CommonHeader::Read(datagram.packet);
  if (may_end) {
    // A cookie for the association itself is only a repeat. A restart's, and a reflected ABORT, bear another tag.
    if (tcb != nullptr && wire::SeemsToBeginWith(wire::ChunkType::kCookieEcho, datagram.packet)) return std::nullopt;
    if (tcb == nullptr) {
      tcb = store.table().FindByEndpoint(
          {datagram.route.remote, header.source_port, header.destination_port, datagram.route.transport});
    }
    if (tcb == nullptr || tcb->held.bytes() + tcb->outbound.bytes() <= kCostlyQueue) return std::nullopt;
    return Name{header.tag.value, 0, tcb->account.account.get()};
  }
  const auto tsn = tcb->held.bytes() > kCostlyQueue ? TsnInHole(*tcb, datagram.packet) : std::nullopt;
  return tsn ? std::optional(Name{header.tag.value, *tsn, tcb->account.account.get()}) : std::nullopt;
}

bool CostlyPackets::Push(AwakeTime awake, const Name& name, const sctp::Datagram& datagram, sctp::Arrival arrival) {
  if (names_.contains(name)) return true;
  if (bytes_ >= kMostCostlyOfAll) return false;
  OfPeer& own = by_peer_[name.peer];
  if (own.bytes >= kMostCostlyOfOne) return false;
  if (round_.empty()) busy_since_ = awake;
  if (own.packets.empty()) round_.push_back(name.peer);
  names_.insert(name);
  own.packets.push_back({name, {awake, arrival, datagram.route, {datagram.packet.begin(), datagram.packet.end()}}});
  own.bytes += RoomOf(own.packets.back().entry);
  bytes_ += RoomOf(own.packets.back().entry);
  return true;
}

PacketQueue::Entry CostlyPackets::Pop() {
  const auto own = by_peer_.find(round_.front());
  round_.pop_front();
  auto& [packets, bytes] = own->second;
  Waiting first = std::move(packets.front());
  packets.pop_front();
  names_.erase(first.name);
  bytes -= RoomOf(first.entry);
  bytes_ -= RoomOf(first.entry);
  packets.empty() ? by_peer_.erase(own) : round_.push_back(own->first);
  return std::move(first.entry);
}

}  // namespace hitless::node
