#include "sctp/shards/shard.h"

#include "sctp/containers/prefetch.h"
#include "sctp/multihoming/learning.h"
#include "sctp/multihoming/round_trip_samples.h"

namespace hitless::sctp {
namespace {

// These keep a turn to about two milliseconds.
constexpr size_t kPacketsPerTurn = 1024;
constexpr size_t kAssociationsPerTurn = 2048;
constexpr size_t kSendsReturnedPerTurn = 8192;

// More would fill a packet without company.
constexpr uint8_t kMostLingeringSends = 4;
constexpr size_t kLargestLingeringSend = 1200;

}  // namespace

Shard::Shard(Common& common, const Outlets& outlets, size_t index, Owner& owner)
    : output_(outlets, index),
      all_counters_(outlets.counters),
      context_(common, output_, index == 0 ? all_counters_ : own_counters_),
      owner_(owner),
      wheel_(common.now),
      entries_(outlets.shards()) {}

// The survivor runs the same code and gets the same packets, so a crash that a peer can cause would take both machines.
// An Association changes the store only by whole facts, and all else that it changes goes with it.
bool Shard::Survives(const Tcb& tcb, auto&& work) {
  try {
    const AssertionsThrow scope(context_.config.contains_faults);
    const Outcome outcome = work();
    if (!outcome) return true;
    context_.DoOnLoop(tcb.id, [this, &tcb, ending = *outcome] { owner_.Close(tcb, ending); });
  } catch (const BrokenInvariant& fault) {
    context_.DoOnLoop(tcb.id, [this, &tcb, fault] { owner_.CloseAfterFault(tcb, fault); });
  }
  return false;
}

Shard::Entry& Shard::Add(const Tcb& tcb) { return entries_.Add(tcb.id, std::make_unique<Entry>(context_, tcb)); }

Association& Shard::Begin(const Tcb& tcb) {
  Entry& entry = Add(tcb);
  Enqueue(entry, tcb.id);
  return entry.association;
}

Shard::Entry& Shard::Wake(const Tcb& tcb, Association::Wakening wakening) {
  Entry* entry = entries_.Find(tcb.id);
  if (!entry) {
    entry = &Add(tcb);
    ++context_.counters.associations_resumed;
    entry->association.Resume(wakening);
  }
  Enqueue(*entry, tcb.id);
  return *entry;
}

Association& Shard::Attend(const Tcb& tcb, Association::Wakening wakening) {
  const AssertionsThrow never(false);  // A handshake may wake an association that its fault would not end.
  Association& association = Wake(tcb, wakening).association;
  association.EndSteady();
  return association;
}

void Shard::OnPacket(const Tcb& tcb, const Incoming& incoming) {
  if (TakePredicted(tcb, incoming)) return;
  // Not for one behind a cookie, which may bear the time of an INIT's timeout.
  if (incoming.is_lone_heartbeat()) {
    const Association* const association = Find(tcb.id);
    GiveRoundTripSamples(context_, tcb, incoming, association ? association->data_at_dialled() : kLongAgo,
                         CookieAckTurnOf(tcb));
  }
  OnRestOfPacket(tcb, incoming);
}

void Shard::OnRestOfPacket(const Tcb& tcb, const Incoming& incoming) {
  const bool repeat = IsFirstProbe(context_, tcb, incoming);
  LearnFrom(context_, tcb, incoming);
  for (int readings = (incoming.arrival != Arrival::kAnsweredByStandby) + repeat; readings > 0; --readings) {
    Association& association = Wake(tcb).association;
    if (!Survives(tcb, [&] { return association.OnPacket(incoming); })) return;
  }
}

bool Shard::TakePredicted(const Tcb& tcb, const Incoming& incoming) {
  Entry* const entry = entries_.Find(tcb.id);
  if (!entry || !entry->association.IsPredicted(incoming)) return false;
  if (!Survives(tcb, [&] { return entry->association.OnPredictedPacket(incoming); })) return true;
  if (!entry->queued && entry->association.CanSkipFlush()) {
    Schedule(*entry, /*lingering=*/false);
  } else {
    Enqueue(*entry, tcb.id);
  }
  return true;
}

void Shard::Send(const Tcb& tcb, sctp::Send send) {
  ++context_.counters.messages_sent;
  MtuProbes(context_, tcb).FitFragments(send.message.payload.size());
  const bool is_small = send.message.payload.size() <= kLargestLingeringSend;
  context_.recorder.Record(SendQueued{tcb.id, std::move(send)});
  if (!is_small || !LetsSendLinger(tcb.id)) Wake(tcb);
}

bool Shard::LetsSendLinger(AssociationId id) {
  Entry* const entry = context_.common.send_linger > 0s ? entries_.Find(id) : nullptr;
  if (!entry || entry->queued || entry->lingering_sends == kMostLingeringSends) return false;
  if (entry->lingering_sends++ == 0) lingering_sends_.PushBack({id, context_.now, entry->flushes});
  return true;
}

void Shard::EnqueueLingeringSends() {
  for (size_t due = 0; due < kAssociationsPerTurn && NextLingeringSend() <= context_.now; ++due) {
    if (lingering_sends_.size() > kLookAhead) {
      entries_.Prefetch(lingering_sends_[kLookAhead].id);
      PrefetchLine(entries_.Find(lingering_sends_[kLookAhead / 2].id));
    }
    const LingeringSend send = lingering_sends_.PopFront();
    Entry* const entry = entries_.Find(send.id);
    if (entry && entry->flushes == send.flushes) Enqueue(*entry, send.id);
  }
}

Instant Shard::NextLingeringSend() const {
  return lingering_sends_.empty() ? kNever
                                  : wheel_.RoundUp(lingering_sends_.front().since + context_.common.send_linger);
}

// One that has not been resumed yet will tell its window when it is.
void Shard::OnWindowOpened(AssociationId id) {
  const Association* const association = context_.narrow_windows > 0 ? Find(id) : nullptr;
  if (association && association->window_update_due()) Attend(association->tcb(), Association::Wakening::kByTraffic);
}

const Association* Shard::Find(AssociationId id) const {
  const Entry* const entry = entries_.Find(id);
  return entry ? &entry->association : nullptr;
}

void Shard::ExpectPackets(const LookAhead<const Tcb>& tcbs) const {
  for (const Tcb* tcb : tcbs) ExpectPacketsEntry(*tcb);
  for (const Tcb* tcb : tcbs) ExpectPacketsAssociation(*tcb);
  for (const Tcb* tcb : tcbs) ExpectPacketsOutstanding(*tcb);
}

void Shard::ExpectPacketsEntry(const Tcb& tcb) const {
  ExpectId(tcb.id);
  if (!context_.is_forked()) context_.store.table().ExpectTouch(tcb);
  tcb.outbound.PrefetchEnds();
  PrefetchLine(tcb.account.account.get());
}

void Shard::ExpectPacketsAssociation(const Tcb& tcb) const {
  if (const Entry* const entry = entries_.Find(tcb.id)) entry->Prefetch();
  tcb.outbound.PrefetchOldestPayloads();
}

void Shard::ExpectPacketsOutstanding(const Tcb& tcb) const {
  if (const Association* const association = Find(tcb.id)) association->sender().outstanding().Prefetch();
}

void Shard::ExpectSends(std::span<const AssociationId> ids) const {
  for (const AssociationId id : ids) ExpectId(id);
  for (const AssociationId id : ids) ExpectSendsTcb(id);
  for (const AssociationId id : ids) ExpectSendsSlot(id);
}

void Shard::ExpectId(AssociationId id) const {
  context_.store.table().ExpectId(id);
  entries_.Prefetch(id);
}

void Shard::ExpectSendsTcb(AssociationId id) const {
  if (const Tcb* const tcb = context_.store.table().Find(id)) tcb->PrefetchForFact();
  PrefetchForWriting(entries_.Find(id));
}

void Shard::ExpectSendsSlot(AssociationId id) const {
  const Tcb* const tcb = context_.store.table().Find(id);
  if (!tcb) return;
  if (!context_.is_forked()) context_.store.table().ExpectTouch(*tcb);
  tcb->outbound.sends().Prefetch(tcb->outbound.sends().size());
}

void Shard::Enqueue(Entry& entry, AssociationId id) {
  if (!std::exchange(entry.queued, true)) queue_.PushBack({id, context_.now});
}

void Shard::EnqueueDue() {
  absl::InlinedVector<AssociationId, kLookAhead> due;
  while (due.size() < kAssociationsPerTurn) {
    const auto owner = wheel_.PopDue(context_.now);
    if (!owner) break;
    entries_.Prefetch(due.emplace_back(AssociationId{*owner}));
  }
  for (const AssociationId id : due) Enqueue(*entries_.Find(id), id);
}

void Shard::EnqueueDelayedSacks() {
  const size_t most = std::min(delayed_sacks_.size(), kAssociationsPerTurn);
  size_t due = 0;
  while (due < most && wheel_.RoundUp(delayed_sacks_[due].due_at) <= context_.now)
    entries_.Prefetch(delayed_sacks_[due++].id);
  for (size_t index = 0; index < due; ++index) PrefetchForWriting(entries_.Find(delayed_sacks_[index].id));
  for (; due > 0; --due) {
    const AssociationId id = delayed_sacks_.PopFront().id;
    Entry* const entry = entries_.Find(id);
    if (entry && entry->sack_listed_for <= context_.now) Enqueue(*entry, id);
  }
}

// Rounded up like the wheel's timers, so that those of one tick share a turn.
Instant Shard::NextDelayedSack() const {
  return delayed_sacks_.empty() ? kNever : wheel_.RoundUp(delayed_sacks_.front().due_at);
}

size_t Shard::CountLingered(Duration linger) const {
  const size_t most = std::min(queue_.size(), kAssociationsPerTurn);
  size_t count = 0;
  while (count < most && queue_[count].since + linger <= context_.now) ++count;
  return count;
}

void Shard::Flush(Duration linger) {
  EnqueueDue();
  EnqueueDelayedSacks();
  EnqueueLingeringSends();
  const uint64_t packet_limit = context_.counters.packets_sent + kPacketsPerTurn;
  size_t count = CountLingered(linger);
  sends_returned_ = 0;
  const auto with_entry = [this](auto step) {
    return [this, step](size_t index) {
      if (Entry* const entry = entries_.Find(queue_[index].id)) step(*entry, index);
    };
  };
  const auto expect_state = [this](const Entry& entry, size_t index) {
    entry.Prefetch();
    context_.store.table().Find(queue_[index].id)->PrefetchForPacket();
  };
  const auto expect_queues = [](const Entry& entry, size_t) {
    entry.association.sender().PrefetchQueues();
    PrefetchLine(entry.association.tcb().account.account.get());
  };
  const auto expect_payloads = [](const Entry& entry, size_t) { entry.association.sender().PrefetchUnsent(); };
  const auto flush_or_refer = [&](Entry& entry, size_t index) {
    const Tcb& tcb = entry.association.tcb();
    const auto flush = [this, &entry, linger, packet_limit] {
      if (context_.counters.packets_sent < packet_limit) return FlushOne(entry, linger > 0ms);
      again_.push_back(entry.association.tcb().id);
    };
    context_.is_forked() && NeedsLoop(tcb) ? context_.referrals.Add(tcb.id, flush) : flush();
    if (context_.counters.packets_sent >= packet_limit || sends_returned_ >= kSendsReturnedPerTurn) count = index + 1;
  };
  InStaggeredSteps<2>(
      count, [this](size_t index) { ExpectId(queue_[index].id); }, with_entry(expect_state), with_entry(expect_queues),
      with_entry(expect_payloads), with_entry(flush_or_refer));
  for (; count > 0; --count) queue_.PopFront();
}

void Shard::FlushOne(Entry& entry, bool lingering) {
  entry.queued = false;
  entry.lingering_sends = 0;
  ++entry.flushes;
  const Tcb& tcb = entry.association.tcb();
  const size_t sends = tcb.outbound.sends().size();
  const uint64_t messages = context_.counters.messages_received;
  if (Survives(tcb, [&] { return entry.association.Flush(); })) {
    Schedule(entry, lingering);
    told_user_ |= context_.counters.messages_received != messages;
  } else {
    sends_returned_ += sends;
    told_user_ = true;
  }
}

Instant Shard::EndTurn(Duration linger) {
  HandInCounters();
  // Those with more to send may overtake the associations that are lingering, but none that is overdue.
  output_wait_ = queue_.empty() ? 0s : std::max<Duration>(context_.now - queue_.front().since - linger, 0s);
  for (const AssociationId id : again_) {
    const Waiting waiting{id, context_.now - linger};
    output_wait_ > 0s ? queue_.PushBack(waiting) : queue_.PushFront(waiting);
  }
  again_.clear();
  // The user was flushed before us, so whatever we have just told it needs another turn.
  if (std::exchange(told_user_, false)) return context_.now;
  return std::min({wheel_.NextVisit(), NextDelayedSack(), NextLingeringSend(),
                   queue_.empty() ? kNever : queue_.front().since + linger});
}

// Most deadlines move later with every packet. Waking once too early costs less than moving the timer each time.
void Shard::Schedule(Entry& entry, bool lingering) {
  const AssociationId id = entry.association.tcb().id;
  const Instant sack_at = entry.association.sack_deadline();
  if (std::exchange(entry.sack_listed_for, sack_at) != sack_at && sack_at != kNever)
    delayed_sacks_.PushBack({id, sack_at});

  const Instant deadline = entry.association.deadline();
  if (deadline <= context_.now && lingering) {
    entry.queued = true;
    again_.push_back(id);
  } else if (deadline <= context_.now) {
    Enqueue(entry, id);
  } else if (deadline < entry.timer.deadline()) {
    wheel_.Set(entry.timer, deadline);
  }
}

}  // namespace hitless::sctp
