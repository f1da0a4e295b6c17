// A shard's work under heavy load. It makes no decision of its own: it only puts off the calls of shard.cc.

#include "sctp/shards/shard.h"

namespace hitless::sctp {

void Shard::Deal(AssociationId id, sctp::Send send) {
  PushForOtherThread(dealt_ids_, id);
  PushForOtherThread(dealt_sends_, std::move(send));
}

size_t Shard::CountWork(std::optional<Duration> linger, size_t most) const {
  const bool has_many_due = linger && queue_.size() > most && queue_[most].since + *linger <= context_.now;
  return has_many_due ? most : dealt_sends_.size() + resumptions_.size();
}

// The sends go first. They have been accepted, and a packet may end their association.
void Shard::Work(const DealtPackets& packets, std::optional<Duration> linger) {
  PrefetchAll(dealt_refunds_);
  PrefetchAll(dealt_ids_);
  PrefetchAll(dealt_sends_);
  TakeDealtRefunds();
  TakeDealtSends();
  if (!packets.is_taken) TakePackets(packets);
  TakeResumptions();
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
}

bool Shard::NeedsLoop(const Tcb& tcb) const {
  const Entry* const entry = entries_.Find(tcb.id);
  const bool is_tied = entry && context_.common.memory.has_borrowers() && entry->association.is_tied_to_others();
  return is_tied || context_.referrals.Has(tcb.id) || output_.IsAwaitedBySnapshot(tcb);
}

void Shard::TakeDealtRefunds() {
  const TcbTable& table = context_.store.table();
  for (const auto& [id, bytes] : dealt_refunds_) table.ExpectId(id);
  for (const auto& [id, bytes] : dealt_refunds_) {
    if (const Tcb* const tcb = table.Find(id)) PrefetchLine(&tcb->unread);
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
  const std::span<const AssociationId> ids = dealt_ids_;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (index % kLookAhead == 0) {
      const size_t count = std::min(kLookAhead, ids.size() - index);
      for (const sctp::Send& send : std::span(dealt_sends_).subspan(index, count)) send.message.payload.PrefetchBytes();
      ExpectSends(ids.subspan(index, count));
    }
    const Tcb* const tcb = context_.store.table().Find(ids[index]);
    HITLESS_ASSERT(tcb != nullptr);
    const auto send = [this, tcb, index] { Send(*tcb, std::move(dealt_sends_[index])); };
    NeedsLoop(*tcb) ? context_.referrals.Add(tcb->id, send) : send();
  }
}

void Shard::TakeResumptions() {
  for (const auto& [id, wakening] : resumptions_) {
    if (const Tcb* const tcb = context_.store.table().Find(id)) Attend(*tcb, wakening);
  }
  resumptions_.clear();
}

}  // namespace hitless::sctp
