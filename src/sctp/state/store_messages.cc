#include "sctp/state/store.h"

namespace hitless::sctp {
namespace {

bool Fits(const Tcb& tcb, uint16_t stream, const Payload& payload) {
  return stream < tcb.inbound.next_ssn.size() && !payload.empty() && payload.size() <= kMaxMessageSize;
}

bool Receive(Tcb& tcb, Tsn tsn) {
  if (!tcb.inbound.received.CanAdd(tsn)) return false;
  if (tsn == tcb.inbound.received.cumulative().next()) tcb.probation.inbound = false;
  tcb.inbound.received.Add(tsn);
  return true;
}

}  // namespace

Tcb* Store::TouchIfUp(AssociationId id) {
  Tcb* const tcb = table_.Touch(id);
  return tcb && tcb->is_up() ? tcb : nullptr;
}

void Store::Deliver(Tcb& tcb, Message message, Extent tsns) {
  if (!message.unordered) {
    Ssn& next_ssn = tcb.inbound.next_ssn[message.stream];
    next_ssn = next_ssn.next();
  }
  ++tcb.account->counters.messages_received;
  tcb.account->counters.bytes_received += message.payload.size();
  user_.OnMessage(tcb.application, tcb.id, std::move(message), tsns);
}

void Store::Hold(Tcb& tcb, Tsn tsn, const HeldChunk& chunk) {
  const size_t before = tcb.held.bytes();
  tcb.held.Hold(tsn, chunk);
  held_bytes_ += tcb.held.bytes() - before;
  tcb.account->held_bytes += tcb.held.bytes() - before;
}

bool Store::On(const MessageReceived& fact) {
  Tcb* const tcb = TouchIfUp(fact.id);
  if (!tcb || !Fits(*tcb, fact.message.stream, fact.message.payload) || !Receive(*tcb, fact.tsn)) return false;
  Deliver(*tcb, fact.message, {fact.tsn, fact.tsn});
  return true;
}

bool Store::On(const ChunkHeld& fact) {
  Tcb* const tcb = TouchIfUp(fact.id);
  if (!tcb || !Fits(*tcb, fact.chunk.stream, fact.chunk.payload) || !Receive(*tcb, fact.tsn)) return false;
  Hold(*tcb, fact.tsn, fact.chunk);
  return true;
}

bool Store::On(const ChunkRestated& fact) {
  Tcb* const tcb = table_.Find(fact.id);
  if (!tcb || !tcb->is_up() || !Fits(*tcb, fact.chunk.stream, fact.chunk.payload)) return false;
  if (!tcb->inbound.received.Contains(fact.tsn)) return false;
  Hold(*tcb, fact.tsn, fact.chunk);
  return true;
}

bool Store::On(const MessageAssembled& fact) {
  Tcb* const tcb = TouchIfUp(fact.id);
  if (!tcb) return false;
  const std::optional<size_t> size = tcb->held.MessageSize(fact.extent);
  if (!size || *size > kMaxMessageSize) return false;
  const size_t before = tcb->held.bytes();
  Message message = tcb->held.Take(fact.extent);
  held_bytes_ -= before - tcb->held.bytes();
  tcb->account->held_bytes -= before - tcb->held.bytes();
  Deliver(*tcb, std::move(message), fact.extent);
  return true;
}

bool Store::On(const ChunkDiscarded& fact) {
  Tcb* const tcb = TouchIfUp(fact.id);
  return tcb && Receive(*tcb, fact.tsn);
}

bool Store::ChangeSendQueue(Tcb* tcb, auto&& change) {
  if (!tcb || !tcb->is_up()) return false;
  const size_t before = tcb->outbound.bytes();
  const bool lacked = queues_lacking_ > 0 && tcb->outbound.lacks_sends();
  const bool fits = change(tcb->outbound);
  if (lacked && !tcb->outbound.lacks_sends()) --queues_lacking_;
  outbound_bytes_ += tcb->outbound.bytes() - before;
  outbound_bytes_of_[tcb->application] += tcb->outbound.bytes() - before;
  return fits;
}

bool Store::On(const SendQueued& fact) {
  Tcb* const tcb = table_.Touch(fact.id);
  const auto push = [&](SendQueue& queue) { return tcb->state == State::kEstablished && queue.Push(fact.send); };
  if (!ChangeSendQueue(tcb, push)) return false;
  ++tcb->account->counters.messages_sent;
  tcb->account->counters.bytes_sent += fact.send.message.payload.size();
  return true;
}

bool Store::On(const SendRestated& fact) {
  return ChangeSendQueue(table_.Touch(fact.id), [&](SendQueue& queue) { return queue.Restore(fact.queued); });
}

bool Store::On(const HorizonMoved& fact) {
  Tcb* const tcb = table_.Find(fact.id);
  if (!ChangeSendQueue(tcb, [&](SendQueue& queue) { return queue.MoveHorizon(fact.horizon); })) return false;
  tcb->probation.outbound = false;
  return true;
}

bool Store::On(const SendsAcknowledged& fact) {
  Tcb* const tcb = table_.Touch(fact.id);
  const bool confirms = tcb && fact.last_confirmed != tcb->outbound.position().last_confirmed;
  if (!ChangeSendQueue(tcb,
                       [&](SendQueue& queue) { return queue.Acknowledge(fact.cumulative, fact.last_confirmed); })) {
    return false;
  }
  if (confirms) user_.OnConfirmed(tcb->application, fact.id, fact.last_confirmed);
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
  return from.ChangeSendQueue(from.table_.Find(id), take) && ChangeSendQueue(table_.Touch(id), restore);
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
  from.held_bytes_ -= before - earlier->held.bytes();
  earlier->account->held_bytes -= before - earlier->held.bytes();
  return true;
}

void Store::ChargeUnread(AssociationId id, size_t bytes) {
  unread_bytes_ += bytes;
  Tcb* const tcb = table_.Find(id);
  if (!tcb) return;
  for (Unread* unread : {&tcb->unread, &tcb->account->unread}) {
    unread->bytes += bytes;
    ++unread->messages;
  }
}

void Store::RefundUnread(AssociationId id, size_t bytes) {
  HITLESS_ASSERT(bytes <= unread_bytes_);
  unread_bytes_ -= bytes;
  Tcb* const tcb = table_.Find(id);
  tcb ? PeerAccounts::Refund(tcb->unread, *tcb->account.account, bytes) : accounts_.RefundBequest(id, bytes);
}

}  // namespace hitless::sctp
