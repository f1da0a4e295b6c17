// The loop's side of the shards' work under heavy load.

#include "sctp/shards/association_table.h"

namespace hitless::sctp {
namespace {

// Packets, sends and flushes. To wake threads and wait for them takes as long as so many do.
constexpr size_t kWorthThreads = 96;

}  // namespace

void AssociationTable::SetDealing(bool deals) {
  if (deals == deals_ || shards_.size() == 1) return;
  Settle();
  deals_ = deals;
  store_.DeferTo(deals ? shards_.size() : 0);
}

void AssociationTable::Deal(std::unique_ptr<SortedPackets> packets) {
  HITLESS_ASSERT(deals_ && !packets_.is_taken);
  packets_.count += packets->datagrams().size();
  packets_.bytes += packets->bytes();
  packets_.batches.push_back({std::move(packets)});
}

void AssociationTable::Deal(const Datagram& datagram, Arrival arrival) {
  constexpr size_t kUsualRoom = 16 * kKiB;
  if (packets_.batches.empty() || !packets_.batches.back().packets->HasRoomFor(datagram))
    Deal(std::make_unique<SortedPackets>(std::max(kUsualRoom, datagram.packet.size())));
  HITLESS_ASSERT(!packets_.is_taken);
  packets_.batches.back().packets->Add(datagram, arrival);
  ++packets_.count;
  packets_.bytes += datagram.packet.size();
}

void AssociationTable::Deal(std::unique_ptr<Sends> sends) {
  for (size_t index = 0; index < sends->ids.size(); ++index) {
    const AssociationId id = sends->ids[index];
    dealt_.ids[id.value % dealt_.ids.size()] = true;
    ShardFor(id).Deal(*sends, index);
  }
  dealt_.sends.push_back(std::move(sends));
}

// The packets' work is charged to their own peers, and must not count against whoever has caused this call.
void AssociationTable::Settle() {
  if (!has_dealt()) return;
  absl::InlinedVector<Duration, ShardHost::kMostShards> work;
  for (const auto& shard : shards_) work.push_back(shard->context().work);
  RunForked(std::nullopt);
  for (size_t index = 0; index < shards_.size(); ++index) shards_[index]->context().work = work[index];
}

void AssociationTable::RunForked(std::optional<Duration> linger) {
  size_t work = has_dealt_packets() ? packets_.count : 0;
  for (const auto& shard : shards_) {
    work += shard->CountWork(linger, kWorthThreads / 2);
    shard->Fork();
  }
  host_->Run(work >= kWorthThreads, [&](size_t index) { shards_[index]->Work(packets_, linger); });
  const std::vector<std::unique_ptr<Sends>> sends = std::exchange(dealt_.sends, {});  // Some may be referred.
  if (!sends.empty()) dealt_.ids.reset();
  if (has_dealt_packets()) {
    for (const auto& shard : shards_) shard->ReportOn(packets_);
    packets_.is_taken = true;
  }
  for (const auto& shard : shards_) shard->Join();
  for (const auto& shard : shards_) shard->DoReferred();
}

}  // namespace hitless::sctp
