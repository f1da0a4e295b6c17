#include "sctp/state/store.h"
#include "sctp/types/counters.h"

namespace hitless::sctp {
namespace {

bool Fits(const Tcb& tcb, uint16_t stream, const Payload& payload) {
  return stream < tcb.inbound.next_ssn.size() && !payload.empty() && payload.size() <= kMaxMessageSize;
}

bool Receive(Tcb& tcb, Tsn tsn) {
  if (!tcb.inbound.received.CanAdd(tsn)) return false;
  tcb.inbound.received.Add(tsn);
  return true;
}

// It writes only a change, since another thread reads that line of the cache for every message.
void NoteProtocol(Tcb& tcb, uint32_t payload_protocol) {
  if (const Protocol named = ProtocolOfPayload(payload_protocol); named > tcb.protocol) tcb.protocol = named;
}

// `change` is handed the peer's PeerTraffic, and may only add to it.
void Account(const Tcb& tcb, StorePart* part, auto&& change) {
  if (part) return change(part->TrafficOf(tcb));
  PeerTraffic traffic;
  change(traffic);
  *tcb.account.account += traffic;
}

void AddUnread(Tcb& tcb, Unread& peers, size_t bytes) {
  for (Unread* unread : {&tcb.unread, &peers}) {
    unread->bytes += bytes;
    ++unread->messages;
  }
}

}  // namespace

void Store::DeferTo(size_t shards) {
  if (shards == deferring_to()) return;
  for (size_t shard = 0; shard < deferring_to() && has_deferred_; ++shard) {
    std::vector<WindowRefund>& refunds = deferred_refunds_[shard];
    user_.DoDeferred(shard, refunds);
    for (const auto& [id, bytes] : refunds) Refund(id, bytes);
    refunds.clear();
  }
  has_deferred_ = false;
  deferred_refunds_.resize(shards);
}

std::span<const WindowRefund> Store::Fork(size_t shard, StorePart& part) {
  HITLESS_ASSERT(shard < deferring_to());
  if (part.shards_ != deferring_to()) part.user_ = user_.MakePart(shard, part.shards_ = deferring_to());
  part.Prefetch();
  if (!has_deferred_) return {};
  std::vector<WindowRefund>& refunds = part.refunds_;
  refunds.clear();
  if (!deferred_refunds_[shard].empty()) refunds.swap(deferred_refunds_[shard]);
  user_.DoDeferred(shard, refunds);
  for (const auto& [id, bytes] : refunds) table_.ExpectId(id);
  for (const auto& [id, bytes] : refunds) {
    if (const Tcb* const tcb = table_.Find(id)) tcb->PrefetchForRefund();
  }
  for (const auto& [id, bytes] : refunds) Refund(id, bytes, &part);
  return refunds;
}

void Store::Join(StorePart& part) {
  has_deferred_ = false;
  PrefetchAll(part.peers_);
  for (const auto& [account, traffic] : part.peers_) ClaimMembers(account, &account->counters.retransmitted_chunks);
  for (const auto& [account, traffic] : part.peers_) *account += traffic;
  part.peers_.clear();
  for (const auto& [account, counters] : part.counters_) AddCounters(account->counters, counters);
  part.counters_.clear();
  table_.AddTouches(std::exchange(part.touches_, 0));

  Totals& added = part.totals_;
  totals_.unread_bytes += std::exchange(added.unread_bytes, 0);
  totals_.held_bytes += std::exchange(added.held_bytes, 0);
  totals_.stream_bytes += std::exchange(added.stream_bytes, 0);
  totals_.queues_lacking += std::exchange(added.queues_lacking, 0);
  totals_.outbound_bytes += std::exchange(added.outbound_bytes, 0);
  totals_.long_send_queues += std::exchange(added.long_send_queues, 0);
  for (auto& [name, outbound_bytes] : added.applications)
    totals_.applications[totals_.PlaceOf(name)].outbound_bytes += std::exchange(outbound_bytes, 0);

  for (const auto& [id, bytes] : std::exchange(part.refunds_of_closed_, {})) Refund(id, bytes);
  if (part.user_) part.user_->Join();
}

Tcb* Store::TouchIfUp(AssociationId id, StorePart* part) {
  Tcb* const tcb = table_.Find(id);
  if (!tcb || !tcb->is_up()) return nullptr;
  part ? table_.Touch(*tcb, part->touches_) : table_.Touch(*tcb);
  return tcb;
}

void Store::Deliver(Tcb& tcb, Message&& message, Extent tsns, StorePart* part) {
  const size_t stream_bytes = tcb.inbound.next_ssn.extra_bytes();
  if (!message.unordered) tcb.inbound.next_ssn.Advance(message.stream);
  TotalsIn(part).stream_bytes += tcb.inbound.next_ssn.extra_bytes() - stream_bytes;
  NoteProtocol(tcb, message.payload_protocol);
  const size_t size = message.payload.size();
  // A forked shard may make its next SACK before the user hears of the message, and must not offer that room.
  TotalsIn(part).unread_bytes += Charge(size);
  Account(tcb, part, [&](PeerTraffic& peer) {
    ++peer.messages_received;
    peer.bytes_received += size;
    AddUnread(tcb, peer.unread, Charge(size));
  });
  SinkOf(part).OnMessage(tcb.application, tcb.id, std::move(message), tsns);
}

void Store::Hold(Tcb& tcb, Tsn tsn, const HeldChunk& chunk, StorePart* part) {
  const size_t before = tcb.held.bytes();
  tcb.held.Hold(tsn, chunk);
  OnHeldChanged(tcb, before, part);
}

void Store::OnHeldChanged(const Tcb& tcb, size_t before, StorePart* part) {
  TotalsIn(part).held_bytes += tcb.held.bytes() - before;
  Account(tcb, part, [&](PeerTraffic& peer) { peer.held_bytes += tcb.held.bytes() - before; });
}

bool Store::On(MessageReceived fact, StorePart* part) {
  Tcb* const tcb = TouchIfUp(fact.id, part);
  if (!tcb || !Fits(*tcb, fact.message.stream, fact.message.payload) || !Receive(*tcb, fact.tsn)) return false;
  Deliver(*tcb, std::move(fact.message), {fact.tsn, fact.tsn}, part);
  return true;
}

bool Store::On(const ChunkHeld& fact, StorePart* part) {
  Tcb* const tcb = TouchIfUp(fact.id, part);
  if (!tcb || !Fits(*tcb, fact.chunk.stream, fact.chunk.payload) || !Receive(*tcb, fact.tsn)) return false;
  Hold(*tcb, fact.tsn, fact.chunk, part);
  return true;
}

bool Store::On(const ChunkRestated& fact) {
  Tcb* const tcb = table_.Find(fact.id);
  if (!tcb || !tcb->is_up() || !Fits(*tcb, fact.chunk.stream, fact.chunk.payload)) return false;
  if (!tcb->inbound.received.Contains(fact.tsn)) return false;
  Hold(*tcb, fact.tsn, fact.chunk);
  return true;
}

bool Store::On(const MessageAssembled& fact, StorePart* part) {
  Tcb* const tcb = TouchIfUp(fact.id, part);
  if (!tcb) return false;
  const std::optional<size_t> size = tcb->held.MessageSize(fact.extent);
  if (!size || *size > kMaxMessageSize) return false;
  const size_t before = tcb->held.bytes();
  Message message = tcb->held.Take(fact.extent);
  OnHeldChanged(*tcb, before, part);
  Deliver(*tcb, std::move(message), fact.extent, part);
  return true;
}

bool Store::On(const ChunkDiscarded& fact, StorePart* part) {
  Tcb* const tcb = TouchIfUp(fact.id, part);
  return tcb && Receive(*tcb, fact.tsn);
}

bool Store::ChangeSendQueue(Tcb* tcb, auto&& change, StorePart* part) {
  if (!tcb || !tcb->is_up()) return false;
  const size_t before = tcb->outbound.bytes();
  const bool lacked = lacks_sends() && tcb->outbound.lacks_sends();
  const bool fits = change(tcb->outbound);
  if (lacked && !tcb->outbound.lacks_sends()) --TotalsIn(part).queues_lacking;
  if (const size_t added = tcb->outbound.bytes() - before; added != 0) {
    Totals& totals = TotalsIn(part);
    totals.outbound_bytes += added;
    totals.applications[totals.PlaceOf(tcb->application)].outbound_bytes += added;
    const bool is_long = tcb->outbound.bytes() >> tcb->buffer_bits != 0;
    if (tcb->has_long_send_queue != is_long) {
      tcb->has_long_send_queue = is_long;
      is_long ? ++totals.long_send_queues : --totals.long_send_queues;
    }
  }
  return fits;
}

bool Store::On(SendQueued fact, StorePart* part) {
  Tcb* const tcb = TouchIfUp(fact.id, part);
  const uint32_t payload_protocol = fact.send.message.payload_protocol;
  const size_t size = fact.send.message.payload.size();
  const auto push = [&](SendQueue& queue) {
    const size_t stream_bytes = queue.position().next_ssn.extra_bytes();
    const bool fits = tcb->state == State::kEstablished && queue.Push(std::move(fact.send));
    TotalsIn(part).stream_bytes += queue.position().next_ssn.extra_bytes() - stream_bytes;
    return fits;
  };
  if (!ChangeSendQueue(tcb, push, part)) return false;
  NoteProtocol(*tcb, payload_protocol);
  Account(*tcb, part, [&](PeerTraffic& peer) {
    ++peer.messages_sent;
    peer.bytes_sent += size;
  });
  return true;
}

bool Store::On(const SendRestated& fact) {
  return ChangeSendQueue(TouchIfUp(fact.id), [&](SendQueue& queue) { return queue.Restore(fact.queued); });
}

bool Store::On(const HorizonMoved& fact, StorePart* part) {
  return ChangeSendQueue(
      table_.Find(fact.id), [&](SendQueue& queue) { return queue.MoveHorizon(fact.horizon); }, part);
}

bool Store::On(const SendsAcknowledged& fact, StorePart* part) {
  Tcb* const tcb = TouchIfUp(fact.id, part);
  const bool confirms = tcb && fact.last_confirmed != tcb->outbound.position().last_confirmed;
  if (!ChangeSendQueue(
          tcb, [&](SendQueue& queue) { return queue.Acknowledge(fact.cumulative, fact.last_confirmed); }, part)) {
    return false;
  }
  if (confirms) SinkOf(part).OnConfirmed(tcb->application, tcb->id, fact.last_confirmed);
  return true;
}

// What `from` has queued behind the range is dropped. This store has all that followed it in the lineage.
bool Store::MoveSends(Store& from, AssociationId id, Extent range) {
  std::vector<QueuedSend> newest_first;
  const auto take = [&](SendQueue& queue) {
    while (!queue.sends().empty() && queue.sends().back().first_tsn > range.last) queue.TakeNewest();
    while (!queue.sends().empty() && queue.sends().back().first_tsn >= range.first) {
      newest_first.push_back(queue.TakeNewest());
    }
    return !newest_first.empty();
  };
  const auto restore = [&](SendQueue& queue) {
    return std::ranges::all_of(newest_first, [&](const QueuedSend& older) { return queue.Restore(older); });
  };
  return from.ChangeSendQueue(from.table_.Find(id), take) && ChangeSendQueue(TouchIfUp(id), restore);
}

bool Store::MoveChunks(Store& from, AssociationId id, Extent range) {
  Tcb* const earlier = from.table_.Find(id);
  if (!earlier || range.first > range.last || !earlier->held.chunks().contains(range.last)) return false;
  const ReassemblyQueue::Chunks& chunks = earlier->held.chunks();
  for (auto held = chunks.lower_bound(range.first); held != chunks.end() && held->first <= range.last; ++held) {
    if (!On(ChunkRestated{id, held->first, held->second})) return false;
  }
  const size_t before = earlier->held.bytes();
  earlier->held.GiveAway(range);
  from.OnHeldChanged(*earlier, before);
  return true;
}

void Store::ChargeUnread(AssociationId id, size_t bytes) {
  totals_.unread_bytes += bytes;
  if (Tcb* const tcb = table_.Find(id)) AddUnread(*tcb, tcb->account->unread, bytes);
}

void Store::ClearUnread() {
  totals_.unread_bytes = 0;
  for (const Tcb* tcb = table_.After({}); tcb; tcb = table_.After(tcb->id)) table_.Find(tcb->id)->unread = {};
  accounts_.ClearUnread();
}

void Store::RefundUnread(AssociationId id, size_t bytes) {
  if (deferring_to() == 0) return Refund(id, bytes);
  deferred_refunds_[table_.ShardOf(id, deferring_to())].push_back({id, bytes});
  has_deferred_ = true;
}

void Store::ExpectRefund(AssociationId id) const {
  if (const Tcb* const tcb = deferring_to() > 0 ? nullptr : table_.Find(id)) tcb->PrefetchForRefund();
}

void Store::Refund(AssociationId id, size_t bytes, StorePart* part) {
  Tcb* const tcb = table_.Find(id);
  if (!tcb && part) return part->refunds_of_closed_.push_back({id, bytes});
  TotalsIn(part).unread_bytes -= bytes;
  if (!tcb) return accounts_.RefundBequest(id, bytes);
  Account(*tcb, part, [&](PeerTraffic& peer) { PeerAccounts::Refund(tcb->unread, peer.unread, bytes); });
}

}  // namespace hitless::sctp
