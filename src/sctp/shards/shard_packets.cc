// A forked shard's packets. It takes those that concern only their own association, and leaves the others to the loop.

#include "sctp/containers/pipeline.h"
#include "sctp/shards/shard.h"
#include "sctp/types/packet_list.h"

namespace hitless::sctp {
namespace {

// The loop limits how much is reassembled in one turn, so it must see the packets that may release more than this.
constexpr size_t kMostHeldForShard = 16 * kKiB;
// So the loop hears of a small peer once in many packets, and not for each.
constexpr Duration kWorthCharging = 250us;

// No association has that of a runt.
uint64_t KeyOf(const Datagram& datagram) {
  if (datagram.packet.size() < wire::CommonHeader::kSize) return 0;
  return Incoming{datagram.route, wire::CommonHeader::Read(datagram.packet)}.identity().key();
}

bool ChangesOnlyItsAssociation(const Tcb& tcb, const wire::Chunks& chunks) {
  using enum wire::ChunkType;
  for (const wire::Chunk chunk : chunks) {
    if (chunk.type() == kData || chunk.type() == kSack || chunk.type() == kHeartbeat) continue;
    // The answer to a padded probe tells of a path's MTU, and the first answer from an address claims that address.
    const bool is_routine_answer = chunk.type() == kHeartbeatAck && chunk.whole.size() == HeartbeatInfo::kChunkSize &&
                                   std::ranges::all_of(tcb.addresses.list, &PeerAddress::confirmed);
    if (!is_routine_answer) return false;
  }
  return true;
}

}  // namespace

void Shard::TakePackets(const DealtPackets& dealt) {
  ListOwn(dealt);
  const std::span<OwnPacket> own = reading_.own;
  const TcbTable& table = context_.store.table();
  const auto with_tcb = [&](void (Shard::*hint)(const Tcb&, bool) const) {
    return [=, this](size_t index) {
      const OwnPacket& packet = own[index];
      if (packet.tcb)
        (this->*hint)(*packet.tcb, wire::SeemsToBeginWith(wire::ChunkType::kSack, packet.datagram->packet));
    };
  };
  Pipeline(
      own.size(),
      [&](size_t index) {
        if (!Take(own[index])) Leave(own[index]);
        return true;
      },
      [&](size_t index) { PrefetchPacket(*own[index].datagram); },
      [&](size_t index) { table.ExpectKey(KeyOf(*own[index].datagram)); },
      [&](size_t index) {
        if ((own[index].tcb = table.FindByKey(KeyOf(*own[index].datagram)))) own[index].tcb->PrefetchForPacket();
      },
      with_tcb(&Shard::ExpectPacket), with_tcb(&Shard::ExpectPacketsAssociation),
      with_tcb(&Shard::ExpectPacketsChunks));
  reading_.own.clear();
  reading_.left_tags.clear();
  reading_.spent.clear();
}

void Shard::ListOwn(const DealtPackets& dealt) {
  for (const DealtPackets::Batch& batch : dealt.batches) batch.packets->PrefetchMarks();
  for (uint32_t batch = 0; batch < dealt.batches.size(); ++batch) {
    const SortedPackets& packets = *dealt.batches[batch].packets;
    SortedPackets::ForEach(packets.OfShard(index_, shards_), [&](size_t index) {
      const Datagram* const datagram = &packets.datagrams()[index];
      PrefetchMembers(datagram, datagram + 1);
      reading_.own.push_back({datagram, nullptr, {batch, static_cast<uint8_t>(index)}, packets.arrival(index)});
    });
  }
}

// The loop also gets whatever is wrong with a packet, so that it is judged in one place.
bool Shard::Take(const OwnPacket& packet) {
  const Datagram& datagram = *packet.datagram;
  const Tcb* const tcb = packet.tcb;
  if (!tcb || !MayTakePacketsOf(*tcb) || tcb->identity.transport != datagram.route.transport) return false;
  const auto parsed = wire::Packet::Parse(datagram.packet);
  if (!parsed || !ChangesOnlyItsAssociation(*tcb, parsed->chunks)) return false;
  if (!tcb->addresses.IndexOf(datagram.route.remote) || !datagram.IsIntact()) return false;

  const Duration work_before = context_.work;
  ++context_.counters.packets_received;
  context_.work += work::kPacket + work::kByte * datagram.packet.size();
  reading_.heard_peer |= packet.arrival == Arrival::kDirect;
  OnPacket(*tcb, {datagram.route, parsed->header, parsed->chunks, packet.arrival});
  Charge(*tcb, context_.work - work_before);
  return true;
}

bool Shard::MayTakePacketsOf(const Tcb& tcb) {
  const PeerAccount& account = *tcb.account.account;
  if (!tcb.is_up() || account.is_held_back) return false;
  if (account.held_bytes > kMostHeldForShard && tcb.held.bytes() > kMostHeldForShard) return false;
  if (!reading_.left_tags.empty() && reading_.left_tags.contains(tcb.identity.local_tag.value)) return false;
  return std::ranges::find(reading_.spent, &account) == reading_.spent.end() && !NeedsLoop(tcb);
}

void Shard::Leave(const OwnPacket& packet) {
  const ByteView bytes = packet.datagram->packet;
  if (bytes.size() >= wire::CommonHeader::kSize) reading_.left_tags.insert(wire::CommonHeader::Read(bytes).tag.value);
  reading_.left.push_back(packet.place);
}

void Shard::Charge(const Tcb& tcb, Duration work) {
  Duration& in_this_fork = context_.part->TrafficOf(tcb).unpaid_work;
  const Duration until_worth_it = kWorthCharging - tcb.account->unpaid_work;
  const bool was_listed = in_this_fork > 0s && in_this_fork >= until_worth_it;
  in_this_fork += work;
  if (!was_listed && in_this_fork >= until_worth_it) reading_.debtors.push_back(tcb.account.account);
  if (in_this_fork >= context_.common.peers_slice) reading_.spent.push_back(tcb.account.account.get());
}

void Shard::ReportOn(DealtPackets& dealt) {
  for (const auto [batch, index] : reading_.left) dealt.batches[batch].left |= SortedPackets::Only(index);
  reading_.left.clear();
  std::ranges::move(reading_.debtors, std::back_inserter(dealt.debtors));
  reading_.debtors.clear();
  if (std::exchange(reading_.heard_peer, false)) dealt.evidence = Evidence::kPeer;
}

}  // namespace hitless::sctp
