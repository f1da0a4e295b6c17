#include "node/costly_packets.h"

#include "sctp/state/store.h"
#include "wire/packet.h"

namespace hitless::node {
namespace {

constexpr size_t kMostCostlyOfOne = 8 * kMiB;
constexpr size_t kMostCostlyOfAll = 32 * kMiB;

size_t RoomOf(const PacketQueue::Entry& entry) { return sizeof entry + entry.packet.size(); }

bool MayEndAssociation(ByteView packet) {
  using enum wire::ChunkType;
  return std::ranges::any_of(std::array{kAbort, kCookieEcho, kShutdownComplete},
                             [&](wire::ChunkType type) { return wire::SeemsToBeginWith(type, packet); });
}

}  // namespace

std::optional<CostlyPackets::Name> CostlyPackets::NameOf(const sctp::Store& store, const sctp::Datagram& datagram) {
  if (!MayEndAssociation(datagram.packet)) return std::nullopt;
  const sctp::Tcb* tcb = sctp::AddresseeOf(store, datagram);
  const wire::CommonHeader header = wire::CommonHeader::Read(datagram.packet);
  // A cookie for the association itself is only a repeat. A restart's, and a reflected ABORT, bear another tag.
  if (tcb != nullptr && wire::SeemsToBeginWith(wire::ChunkType::kCookieEcho, datagram.packet)) return std::nullopt;
  if (tcb == nullptr) {
    tcb = store.table().FindByEndpoint(
        {datagram.route.remote, header.source_port, header.destination_port, datagram.route.transport});
  }
  if (tcb == nullptr || tcb->held.bytes() + tcb->outbound.bytes() <= sctp::WorkPace::kLongQueue) return std::nullopt;
  return Name{header.tag.value, datagram.packet[wire::CommonHeader::kSize], tcb->account.account.get()};
}

bool CostlyPackets::Push(AwakeTime awake, const Name& name, const sctp::Datagram& datagram, sctp::Arrival arrival) {
  if (names_.contains(name)) return true;
  if (bytes_ >= kMostCostlyOfAll) return false;
  OfPeer& own = by_peer_[name.peer];
  if (own.bytes >= kMostCostlyOfOne) return false;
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
