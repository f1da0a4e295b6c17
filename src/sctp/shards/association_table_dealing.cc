// The loop's side of the shards' work under heavy load.

#include "sctp/shards/association_table.h"

namespace hitless::sctp {
namespace {

// Packets, sends and flushes. To wake threads and wait for them takes as long as so many do.
constexpr size_t kWorthThreads = 96;
// The loop limits how much is reassembled in one turn, so it must see the packets that may release more than this.
constexpr size_t kMostHeldToDeal = 16 * kKiB;

// What the chunks usually cost, unless one of them may change more than its own association.
std::optional<Duration> PriceToDeal(const Tcb& tcb, const wire::Chunks& chunks) {
  using enum wire::ChunkType;
  Duration price{};
  for (const wire::Chunk chunk : chunks) {
    price += work::kChunk;
    if (chunk.type() == kData) {
      const std::optional<wire::Data> data = wire::Data::Parse(chunk);
      price += work::kChunkTaken + (data && data->ending ? work::kMessage : 0s);
    } else if (chunk.type() == kHeartbeat) {
      price += work::kPacketSent;
    } else if (chunk.type() == kHeartbeatAck) {
      // The answer to a padded probe tells of a path's MTU, and the first answer from an address claims that address.
      const bool is_routine = chunk.whole.size() == HeartbeatInfo::kChunkSize &&
                              std::ranges::all_of(tcb.addresses.list, &PeerAddress::confirmed);
      if (!is_routine) return std::nullopt;
      price += work::kSignature;
    } else if (chunk.type() != kSack) {
      return std::nullopt;
    } else if (chunk.whole.size() > wire::Sack::kHeaderSize) {
      const OutboundPosition& position = tcb.outbound.position();
      price += work::kOutstandingChunk * (position.horizon - position.acknowledged);
    }
  }
  return price;
}

}  // namespace

void AssociationTable::SetDealing(bool deals) {
  if (deals == deals_ || shards_.size() == 1) return;
  while (has_dealt() || has_late_refunds_) Settle();
  deals_ = deals;
  if (!deals) return store_.DeferRefunds(nullptr);
  store_.DeferRefunds([this](AssociationId id, size_t bytes) {
    is_forked_ ? void(has_late_refunds_ = true) : void(++dealt_.count);
    ShardFor(id).DealRefund(id, bytes);
  });
}

bool AssociationTable::Deal(const Tcb& tcb, const Datagram& datagram, const Incoming& incoming) {
  if (tcb.account->held_bytes > kMostHeldToDeal && tcb.held.bytes() > kMostHeldToDeal) return false;
  const std::optional<Duration> price = PriceToDeal(tcb, incoming.chunks);
  if (!price || datagram.packet.size() > UINT16_MAX) return false;
  context().work += *price;
  if (tcb.account->unpaid_work > 0s) context().work += std::exchange(tcb.account->unpaid_work, {});
  DealTo(tcb.id).Deal(tcb, datagram, incoming.arrival, *price);
  dealt_.packet_bytes += datagram.packet.size();
  if (dealt_.packet_bytes + UINT16_MAX > Shard::kMostBytesDealt) Settle();
  return true;
}

bool AssociationTable::has_dealt_enough_for_threads() const { return dealt_.count >= kWorthThreads; }

Shard& AssociationTable::DealTo(AssociationId id) {
  ++dealt_.count;
  dealt_.ids[id.value % dealt_.ids.size()] = true;
  return ShardFor(id);
}

// The work has been paid for as it was dealt, and must not count against whoever has caused this call.
void AssociationTable::Settle() {
  if (!has_dealt() && !has_late_refunds_) return;
  absl::InlinedVector<Duration, ShardHost::kMostShards> work;
  for (const auto& shard : shards_) work.push_back(shard->context().work);
  RunForked(std::nullopt);
  for (size_t index = 0; index < shards_.size(); ++index) shards_[index]->context().work = work[index];
}

void AssociationTable::RunForked(std::optional<Duration> linger) {
  size_t work = 0;
  for (const auto& shard : shards_) {
    work += shard->CountWork(linger, kWorthThreads / 2);
    shard->Fork();
  }
  has_late_refunds_ = false;
  is_forked_ = true;
  host_->Run(work >= kWorthThreads, [&](size_t index) { shards_[index]->Work(linger); });
  is_forked_ = false;
  if (has_dealt()) dealt_ = {};
  for (const auto& shard : shards_) shard->Join();
  for (const auto& shard : shards_) shard->DoReferred();
}

}  // namespace hitless::sctp
