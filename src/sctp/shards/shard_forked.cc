// A shard's work under heavy load. It makes no decision of its own: it only puts off the calls of shard.cc.

#include "sctp/containers/pipeline.h"
#include "sctp/shards/shard.h"

namespace hitless::sctp {

size_t Shard::CountWork(std::optional<Duration> linger, size_t most) const {
  const bool has_many_due = linger && queue_.size() > most && queue_[most].since + *linger <= context_.now;
  return has_many_due ? most : dealt_sends_.size() + resumptions_.size();
}

// The sends go first. They have been accepted, and a packet may end their association.
void Shard::Work(const DealtPackets& packets, std::optional<Duration> linger) {
  PrefetchAll(dealt_sends_);
  OpenWindows(output_.DoDeferred());
  TakeDealtSends();
  if (!packets.is_taken) TakePackets(packets);
  TakeResumptions();
  if (linger) Flush(*linger);
}

void Shard::Join() {
  context_.part = nullptr;
  output_.Join();
}

void Shard::DoReferred() {
  for (const auto& [sends, index] : std::exchange(returned_sends_, {})) sends->Return(index);
  context_.referrals.Run([this](AssociationId id) { return context_.store.table().Find(id) != nullptr; });
  dealt_sends_.clear();
}

bool Shard::NeedsLoop(const Tcb& tcb) const {
  const Entry* const entry = context_.common.memory.has_borrowers() ? entries_.Find(tcb.id) : nullptr;
  const bool is_tied = entry && entry->association.is_tied_to_others();
  return is_tied || context_.referrals.Has(tcb.id) || output_.IsAwaitedBySnapshot(tcb);
}

void Shard::OpenWindows(std::span<const WindowRefund> refunds) {
  if (context_.narrow_windows == 0) return;
  for (const auto& [id, bytes] : refunds) entries_.Prefetch(id);
  for (const auto& [id, bytes] : refunds) {
    const Entry* const entry = entries_.Find(id);
    if (!entry) continue;
    entry->association.PrefetchWindow();
    context_.store.table().Find(id)->PrefetchForWindow();
  }
  for (const auto& [id, bytes] : refunds) OnWindowOpened(id);
}

void Shard::TakeDealtSends() {
  const auto outgoing = [&](size_t index) -> const Outgoing& { return dealt_sends_[index].outgoing(); };
  // Another shard may be changing the association of one that is not ours.
  const auto with_id = [&](void (Shard::*hint)(AssociationId) const) {
    return [=, this](size_t index) {
      const AssociationId id = outgoing(index).association;
      if (context_.store.table().ShardOf(id, shards_) == index_) (this->*hint)(id);
    };
  };
  Pipeline(
      dealt_sends_.size(),
      [&](size_t index) {
        Take(dealt_sends_[index]);
        return true;
      },
      [&](size_t index) { PrefetchMembers(&outgoing(index), &outgoing(index) + 1); },
      [&](size_t index) {
        ExpectLookup(outgoing(index).association);
        const ByteView start = outgoing(index).payload.first(std::min(outgoing(index).payload.size(), kKiB));
        PrefetchMembers(start.data(), start.data() + start.size());
      },
      with_id(&Shard::ExpectSend), with_id(&Shard::ExpectSendsSlot));
}

// One that is another shard's was not up when it was dealt.
void Shard::Take(const DealtSend& send) {
  const Store& store = context_.store;
  const AssociationId id = send.outgoing().association;
  const bool is_ours = store.table().ShardOf(id, shards_) == index_;
  if (!is_ours || !store.Takes(id, send.sends->application, send.outgoing().stream))
    return returned_sends_.push_back(send);
  const Tcb& tcb = *store.table().Find(id);
  const auto queue = [this, &tcb, send] { Send(tcb, send.sends->Make(send.index)); };
  NeedsLoop(tcb) ? context_.referrals.Add(id, queue) : queue();
}

void Shard::TakeResumptions() {
  for (const auto& [id, wakening] : resumptions_) {
    if (const Tcb* const tcb = context_.store.table().Find(id)) Attend(*tcb, wakening);
  }
  resumptions_.clear();
}

}  // namespace hitless::sctp
