#include "node/tail.h"

namespace hitless::node {

using sctp::SortedPackets;

void Tail::Keep(AwakeTime awake, const sctp::Datagram& datagram) {
  constexpr size_t kUsualRoom = 4 * kKiB;
  if (fresh_.empty() || fresh_.back().arrived_at != awake || !fresh_.back().packets->HasRoomFor(datagram))
    fresh_.push_back({awake, std::make_unique<SortedPackets>(std::max(kUsualRoom, datagram.packet.size()))});
  Batch& batch = fresh_.back();
  batch.kept |= SortedPackets::Only(batch.packets->datagrams().size());
  batch.packets->Add(datagram, sctp::Arrival::kReplayed);
}

size_t Tail::BatchesBefore(AwakeTime time) const {
  return std::ranges::lower_bound(fresh_, time - extra_wait_, {}, &Batch::arrived_at) - fresh_.begin();
}

size_t Tail::PacketsIn(size_t batches) const {
  size_t packets = 0;
  for (size_t number = 0; number < batches; ++number) packets += std::popcount(fresh_[number].kept);
  return packets;
}

void Tail::Sift(size_t number) {
  Batch& batch = fresh_[number];
  const std::span<const sctp::Datagram> datagrams = batch.packets->datagrams();
  sctp::Expect(store_, datagrams);
  SortedPackets::ForEach(batch.kept, [&](size_t index) {
    if (!sctp::IsStale(store_, datagrams[index])) return;
    batch.kept &= ~SortedPackets::Only(index);
    ++batch.logged;
  });
  if (batch.kept == 0) batch.packets.reset();
}

void Tail::EndSifting(size_t batches) {
  if (batches == 0) return;
  const size_t unlogged = PacketsIn(batches);
  size_t logged = 0;
  for (; batches > 0; --batches, fresh_.pop_front()) {
    const Batch& batch = fresh_.front();
    logged += batch.logged;
    batch.ForEach(
        [&](const sctp::Datagram& each) { unlogged_.Push(batch.arrived_at, each, sctp::Arrival::kReplayed); });
  }
  AdjustWait(logged, unlogged);
}

// A few packets cost little, and may be those that the primary has missed.
void Tail::AdjustWait(size_t logged, size_t unlogged) {
  constexpr size_t kFewPackets = 128;
  constexpr Duration kStepUp = 10ms, kStepDown = 1ms, kLongestWait = 100ms;
  const bool log_is_late = unlogged > kFewPackets && 3 * unlogged > logged;
  extra_wait_ = std::clamp<Duration>(log_is_late ? extra_wait_ + kStepUp : extra_wait_ - kStepDown, 0s, kLongestWait);
}

PacketQueue Tail::Take(AwakeTime log_ended_at, AwakeTime answered_until) {
  unlogged_.DropIf([&](const PacketQueue::Entry& entry) {
    return entry.arrived_at <= log_ended_at && sctp::IsStale(store_, {entry.route, entry.packet});
  });
  for (size_t batch = 0; batch < fresh_.size() && fresh_[batch].arrived_at <= log_ended_at; ++batch) Sift(batch);
  EndSifting(fresh_.size());
  unlogged_.DropIf([&](const PacketQueue::Entry& entry) {
    return entry.arrived_at < answered_until && sctp::IsLoneHeartbeat({entry.route, entry.packet});
  });
  return std::move(unlogged_);
}

}  // namespace hitless::node
