// A shard's work under heavy load. It makes no decision of its own: it only puts off the calls of shard.cc.

#include "sctp/containers/pipeline.h"
#include "sctp/shards/shard.h"

namespace hitless::sctp {

size_t Shard::CountWork(std::optional<Duration> linger, size_t most) const {
  const bool has_many_due = linger && queue_.size() > most && queue_[most].since + *linger <= context_.now;
  return has_many_due ? most : resumptions_.size();
}

// The sends go first. They have been accepted, and a packet may end their association.
void Shard::Work(std::span<const std::unique_ptr<Sends>> sends, const DealtPackets& packets,
                 std::optional<Duration> linger) {
  for (const auto& each : sends) PrefetchMembers(&each->application, &each->keys + 1);
  OpenWindows(output_.DoDeferred());
  for (const auto& each : sends) ListOwn(*each);
  TakeOwnSends();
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

// A send to no association falls to some one shard, which returns it.
void Shard::ListOwn(const Sends& sends) {
  for (size_t block = 0; block < sends.keys.size(); ++block) {
    SortedPackets::ForEach(sends.keys[block].OfShard(index_, shards_), [&](size_t place) {
      const Outgoing& outgoing =
          own_sends_.emplace_back(DealtSend{&sends, block * ShardKeys::kPlaces + place}).outgoing();
      PrefetchMembers(&outgoing, &outgoing + 1);
    });
  }
}

void Shard::TakeOwnSends() {
  const auto outgoing = [&](size_t index) -> const Outgoing& { return own_sends_[index].outgoing(); };
  const auto with_id = [&](void (Shard::*hint)(AssociationId) const) {
    return [=, this](size_t index) { (this->*hint)(outgoing(index).association); };
  };
  Pipeline(
      own_sends_.size(),
      [&](size_t index) {
        Take(own_sends_[index]);
        return true;
      },
      [&](size_t index) {
        ExpectLookup(outgoing(index).association);
        const ByteView start = outgoing(index).payload.first(std::min(outgoing(index).payload.size(), kKiB));
        PrefetchMembers(start.data(), start.data() + start.size());
      },
      with_id(&Shard::ExpectSend), with_id(&Shard::ExpectSendsSlot));
  own_sends_.clear();
}

void Shard::Take(const DealtSend& send) {
  const Store& store = context_.store;
  const AssociationId id = send.outgoing().association;
  if (!store.Takes(id, send.sends->application, send.outgoing().stream)) return returned_sends_.push_back(send);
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
