// A shard's work under heavy load. It makes no decision of its own: it only puts off the calls of shard.cc.

#include "sctp/shards/shard.h"

namespace hitless::sctp {

void Shard::Deal(const Tcb& tcb, const Datagram& datagram, Arrival arrival, Duration paid) {
  ByteView bytes = datagram.packet;
  if (!datagram.lasts) {
    dealt_bytes_.reserve(kMostBytesDealt);
    HITLESS_ASSERT(dealt_bytes_.size() + bytes.size() <= kMostBytesDealt);
    Append(dealt_bytes_, bytes);
    bytes = ByteView(dealt_bytes_).last(bytes.size());
  }
  PushForOtherThread(dealt_packets_, {&tcb, datagram.route, arrival, bytes, paid});
}

void Shard::Deal(AssociationId id, sctp::Send send) {
  PushForOtherThread(dealt_ids_, id);
  PushForOtherThread(dealt_sends_, std::move(send));
}

size_t Shard::CountWork(std::optional<Duration> linger, size_t most) const {
  const bool has_many_due = linger && queue_.size() > most && queue_[most].since + *linger <= context_.now;
  return has_many_due ? most : dealt_sends_.size() + dealt_packets_.size();
}

// The sends go first. They have been accepted, and a packet may end their association.
void Shard::Work(std::optional<Duration> linger) {
  PrefetchAll(dealt_refunds_);
  PrefetchAll(dealt_ids_);
  TakeDealtRefunds();
  TakeDealtSends();
  TakeDealtPackets();
  if (linger) Flush(*linger);
}

void Shard::Join() {
  context_.part = nullptr;
  output_.Join();
  context_.exclusive().throttle.Join(context_.throttle);
}

void Shard::DoReferred() {
  context_.referrals.Run([this](AssociationId id) { return context_.store.table().Find(id) != nullptr; });
  dealt_refunds_.clear();
  dealt_ids_.clear();
  dealt_sends_.clear();
  dealt_packets_.clear();
  dealt_bytes_.clear();
}

bool Shard::NeedsLoop(const Tcb& tcb) const {
  const Entry* const entry = entries_.Find(tcb.id);
  const bool may_be_tied = entry && (entry->began_in_doubt || context_.common.memory.has_borrowers());
  const bool is_tied = entry ? may_be_tied && entry->association.is_tied_to_others() : tcb.doubts_inbound();
  return is_tied || tcb.probation.outbound || context_.referrals.Has(tcb.id) || !output_.PrepareSnapshots(tcb);
}

void Shard::TakeDealtRefunds() {
  const TcbTable& table = context_.store.table();
  for (const auto& [id, bytes] : dealt_refunds_) table.ExpectId(id);
  for (const auto& [id, bytes] : dealt_refunds_) {
    if (const Tcb* const tcb = table.Find(id)) tcb->PrefetchForRefund();
  }
  for (const auto& [id, bytes] : dealt_refunds_) output_.Refund(id, bytes);
  if (context_.narrow_windows == 0) return;
  for (const auto& [id, bytes] : dealt_refunds_) entries_.Prefetch(id);
  for (const auto& [id, bytes] : dealt_refunds_) {
    const Entry* const entry = entries_.Find(id);
    if (!entry) continue;
    entry->association.PrefetchWindow();
    table.Find(id)->PrefetchForWindow();
  }
  for (const auto& [id, bytes] : dealt_refunds_) OnWindowOpened(id);
}

void Shard::TakeDealtSends() {
  const auto expect_send = [this](size_t index) {
    ExpectId(dealt_ids_[index]);
    PrefetchForWriting(&dealt_sends_[index]);
  };
  const auto expect_tcb = [this](size_t index) {
    ExpectSendsTcb(dealt_ids_[index]);
    dealt_sends_[index].message.payload.PrefetchCount();
  };
  const auto expect_bytes = [this](size_t index) {
    ExpectSendsSlot(dealt_ids_[index]);
    const Payload& payload = dealt_sends_[index].message.payload;
    payload.PrefetchBytes(payload.size());
  };
  const auto send_or_refer = [this](size_t index) {
    const Tcb* const tcb = context_.store.table().Find(dealt_ids_[index]);
    HITLESS_ASSERT(tcb != nullptr);
    const auto send = [this, tcb, index] { Send(*tcb, std::move(dealt_sends_[index])); };
    NeedsLoop(*tcb) ? context_.referrals.Add(tcb->id, send) : send();
  };
  InStaggeredSteps<4>(dealt_ids_.size(), expect_send, expect_tcb, expect_bytes, send_or_refer);
}

void Shard::TakeDealtPackets() {
  const std::span<const DealtPacket> packets = dealt_packets_;
  const auto expect_tcb = [&](size_t index) {
    packets[index].tcb->PrefetchForPacket();
    PrefetchAll(packets[index].bytes);
  };
  const auto take_or_refer = [&](size_t index) {
    const DealtPacket& packet = packets[index];
    const auto take = [this, &packet] { Take(packet); };
    NeedsLoop(*packet.tcb) ? context_.referrals.Add(packet.tcb->id, take) : take();
  };
  InStaggeredSteps<2>(
      packets.size(), [&](size_t index) { PrefetchAll(packets.subspan(index, 1)); }, expect_tcb,
      [&](size_t index) { ExpectPacketsEntry(*packets[index].tcb); },
      [&](size_t index) { ExpectPacketsAssociation(*packets[index].tcb); },
      [&](size_t index) { ExpectPacketsOutstanding(*packets[index].tcb); }, take_or_refer);
}

void Shard::Take(const DealtPacket& packet) {
  const AssociationId id = packet.tcb->id;
  const wire::Packet parsed = wire::Packet::Parse(packet.bytes).value();
  const Duration covered = context_.work + packet.paid;
  OnPacket(*packet.tcb, {packet.route, parsed.header, parsed.chunks, packet.arrival});
  if (context_.work > covered && context_.store.table().Find(id))
    context_.UsageOf(*packet.tcb).unpaid_work += context_.work - covered;
}

}  // namespace hitless::sctp
