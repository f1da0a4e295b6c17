#include "sctp/state/store.h"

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
void NoteProtocol(Tcb& tcb, const Message& message) {
  if (const Protocol named = ProtocolOfPayload(message.payload_protocol); named > tcb.protocol) tcb.protocol = named;
}

void AddUnread(Tcb& tcb, PeerUsage& peer, size_t bytes) {
  for (Unread* unread : {&tcb.unread, &peer.unread}) {
    unread->bytes += bytes;
    ++unread->messages;
  }
}

}  // namespace

void Store::Join(StorePart& part) {
  PrefetchAll(part.peers_);
  PrefetchAll(part.touched_);
  for (const StorePart::Event& event : part.events_) PrefetchForWriting(&event);
  for (const auto& [account, usage] : part.peers_) PrefetchForWriting(account);
  for (const StorePart::Event& event : part.events_) {
    if (const auto* const received = std::get_if<StorePart::Received>(&event.what))
      received->message.payload.Prefetch();
  }

  for (const auto& [account, usage] : part.peers_) *account += usage;
  part.peers_.clear();
  for (const size_t place : part.touched_) table_.TouchAt(place);
  part.touched_.clear();

  Totals& added = part.totals_;
  totals_.unread_bytes += std::exchange(added.unread_bytes, 0);
  totals_.held_bytes += std::exchange(added.held_bytes, 0);
  totals_.queues_lacking += std::exchange(added.queues_lacking, 0);
  totals_.outbound_bytes += std::exchange(added.outbound_bytes, 0);
  for (auto& [name, outbound_bytes] : added.applications)
    totals_.applications[totals_.PlaceOf(name)].outbound_bytes += std::exchange(outbound_bytes, 0);

  for (const auto& [id, bytes] : std::exchange(part.refunds_of_closed_, {})) Refund(id, bytes);

  for (StorePart::Event& event : part.events_) {
    const std::string& application = added.applications[event.application].name;
    std::visit([&](auto& what) { Tell(application, event.id, std::move(what)); }, event.what);
  }
  part.events_.clear();
}

void Store::Tell(const std::string& application, AssociationId id, StorePart::Received&& event) {
  user_.OnMessage(application, id, std::move(event.message), event.tsns);
}

void Store::Tell(const std::string& application, AssociationId id, StorePart::Confirmed event) {
  user_.OnConfirmed(application, id, event.through);
}

void Store::Tell(const std::string& application, AssociationId id, StorePart::PathChanged event) {
  user_.OnPathChanged(application, id, event.peer, event.up);
}

Tcb* Store::TouchIfUp(AssociationId id, StorePart* part) {
  Tcb* const tcb = table_.Find(id);
  if (!tcb || !tcb->is_up()) return nullptr;
  part ? PushForOtherThread(part->touched_, TcbTable::PlaceOf(*tcb)) : table_.TouchAt(TcbTable::PlaceOf(*tcb));
  return tcb;
}

void Store::Deliver(Tcb& tcb, Message message, Extent tsns, StorePart* part) {
  if (!message.unordered) {
    Ssn& next_ssn = tcb.inbound.next_ssn[message.stream];
    next_ssn = next_ssn.next();
  }
  NoteProtocol(tcb, message);
  PeerUsage& peer = UsageOf(tcb, part);
  ++peer.counters.messages_received;
  peer.counters.bytes_received += message.payload.size();
  // A forked shard may make its next SACK before the user hears of the message, and must not offer that room.
  TotalsIn(part).unread_bytes += Charge(message.payload.size());
  AddUnread(tcb, peer, Charge(message.payload.size()));
  Tell(tcb, StorePart::Received{std::move(message), tsns}, part);
}

void Store::Hold(Tcb& tcb, Tsn tsn, const HeldChunk& chunk, StorePart* part) {
  const size_t before = tcb.held.bytes();
  tcb.held.Hold(tsn, chunk);
  OnHeldChanged(tcb, before, part);
}

void Store::OnHeldChanged(const Tcb& tcb, size_t before, StorePart* part) {
  TotalsIn(part).held_bytes += tcb.held.bytes() - before;
  UsageOf(tcb, part).held_bytes += tcb.held.bytes() - before;
}

bool Store::On(const MessageReceived& fact, StorePart* part) {
  Tcb* const tcb = TouchIfUp(fact.id, part);
  if (!tcb || !Fits(*tcb, fact.message.stream, fact.message.payload) || !Receive(*tcb, fact.tsn)) return false;
  Deliver(*tcb, fact.message, {fact.tsn, fact.tsn}, part);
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
    const bool is_long = tcb->outbound.bytes() >> tcb->half_buffer_bits != 0;
    if (tcb->has_long_send_queue != is_long) tcb->has_long_send_queue = is_long;
  }
  return fits;
}

bool Store::On(const SendQueued& fact, StorePart* part) {
  Tcb* const tcb = TouchIfUp(fact.id, part);
  const auto push = [&](SendQueue& queue) { return tcb->state == State::kEstablished && queue.Push(fact.send); };
  if (!ChangeSendQueue(tcb, push, part)) return false;
  NoteProtocol(*tcb, fact.send.message);
  PeerCounters& counters = UsageOf(*tcb, part).counters;
  ++counters.messages_sent;
  counters.bytes_sent += fact.send.message.payload.size();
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
  if (confirms) Tell(*tcb, StorePart::Confirmed{fact.last_confirmed}, part);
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
  if (Tcb* const tcb = table_.Find(id)) AddUnread(*tcb, *tcb->account.account, bytes);
}

void Store::ClearUnread() {
  totals_.unread_bytes = 0;
  for (const Tcb* tcb = table_.After({}); tcb; tcb = table_.After(tcb->id)) table_.Find(tcb->id)->unread = {};
  accounts_.ClearUnread();
}

void Store::ExpectRefund(AssociationId id) const {
  if (const Tcb* const tcb = defer_refund_ ? nullptr : table_.Find(id)) PrefetchLine(&tcb->unread);
}

void Store::Refund(AssociationId id, size_t bytes, StorePart* part) {
  Tcb* const tcb = table_.Find(id);
  if (!tcb && part) return part->refunds_of_closed_.push_back({id, bytes});
  TotalsIn(part).unread_bytes -= bytes;
  tcb ? PeerAccounts::Refund(tcb->unread, UsageOf(*tcb, part), bytes) : accounts_.RefundBequest(id, bytes);
}

}  // namespace hitless::sctp
