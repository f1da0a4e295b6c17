#include "sctp/shards/shard.h"

#include "sctp/containers/pipeline.h"
#include "sctp/multihoming/learning.h"
#include "sctp/multihoming/round_trip_samples.h"

namespace hitless::sctp {
namespace {

// These keep a turn to about two milliseconds.
constexpr size_t kPacketsPerTurn = 1024;
constexpr size_t kAssociationsPerTurn = 2048;

// The least congestion window lets so much go at once.
constexpr size_t kWorthItsOwnPackets = 3000;

}  // namespace

Shard::Shard(Common& common, const Outlets& outlets, size_t index, Owner& owner)
    : index_(index),
      shards_(outlets.shards()),
      output_(outlets, index),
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
    context_.DoOnLoop(tcb.id, [this, &tcb, ending = *outcome] { owner_.OnEnding(tcb, ending); });
  } catch (const BrokenInvariant& fault) {
    context_.DoOnLoop(tcb.id, [this, &tcb, fault] { owner_.CloseAfterFault(tcb, fault); });
  }
  return false;
}

void Shard::ExpectEntries(const auto& list, auto&& is_due) const {
  size_t due = 0;
  for (; due < std::min(list.size(), kAssociationsPerTurn) && is_due(list[due]); ++due) entries_.Prefetch(list[due].id);
  for (size_t index = 0; index < due; ++index) PrefetchForWriting(entries_.Find(list[index].id));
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

void Shard::Deliver(const Tcb& tcb, const OwedDeliveries::Owed& owed) {
  Association& association = Attend(tcb, Association::Wakening::kByTraffic);
  Survives(tcb, [&] { return association.Deliver(owed); });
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
  const State before = tcb.state;
  for (int readings = (incoming.arrival != Arrival::kAnsweredByStandby) + repeat; readings > 0; --readings) {
    Association& association = Wake(tcb).association;
    if (!Survives(tcb, [&] { return association.OnPacket(incoming); })) return;
  }
  // A close does not linger, since a peer with carrier timers gives it 0.6 s in all.
  if (tcb.state != before && context_.common.allowance.linger > 0s) again_.push_back(tcb.id);
}

bool Shard::TakePredicted(const Tcb& tcb, const Incoming& incoming) {
  Entry* const entry = entries_.Find(tcb.id);
  if (!entry || !entry->association.IsPredicted(incoming)) return false;
  if (!Survives(tcb, [&] { return entry->association.OnPredictedPacket(incoming); })) return true;
  const bool must_send = entry->delayed_bytes == 0 && !entry->association.sender().has_sent_all();
  if (!entry->queued && !must_send && entry->association.CanSkipFlush()) {
    Schedule(*entry, /*lingering=*/false);
  } else {
    Enqueue(*entry, tcb.id);
  }
  return true;
}

void Shard::Send(const Tcb& tcb, sctp::Send send) {
  ++context_.counters.messages_sent;
  MtuProbes(context_, tcb).FitFragments(send.message.payload.size());
  const bool is_delayed = context_.common.extra_send_delay > 0s && DelaysSend(tcb, send.message.payload.size());
  context_.recorder.RecordFresh(SendQueued{tcb.id, std::move(send)});
  if (!is_delayed) Wake(tcb);
}

// Such a send leaves with the association's next flush, which is mostly that of a SACK. One that a window holds back
// must leave as soon as that opens.
bool Shard::DelaysSend(const Tcb& tcb, size_t size) {
  Entry* const entry = entries_.Find(tcb.id);
  if (!entry || entry->queued) return false;
  const size_t bytes = entry->delayed_bytes + wire::Data::kHeaderSize + size;
  if (bytes >= kWorthItsOwnPackets) return false;
  if (entry->delayed_bytes == 0) {
    if (!entry->association.sender().has_sent_all()) return false;
    entry->delayed_as = first_delayed_send_ + static_cast<uint32_t>(delayed_sends_.size());
    delayed_sends_.PushBack({tcb.id, context_.now});
  }
  entry->delayed_bytes = static_cast<uint16_t>(bytes);
  return true;
}

void Shard::EnqueueDelayedSends() {
  ExpectEntries(delayed_sends_,
                [&](const Waiting& each) { return each.since + context_.common.extra_send_delay <= context_.now; });
  for (size_t due = 0; due < kAssociationsPerTurn && NextDelayedSend() <= context_.now; ++due, ++first_delayed_send_) {
    const AssociationId id = delayed_sends_.PopFront().id;
    Entry* const entry = entries_.Find(id);
    if (entry && entry->delayed_bytes > 0 && entry->delayed_as == first_delayed_send_) Enqueue(*entry, id);
  }
}

Instant Shard::NextDelayedSend() const {
  return delayed_sends_.empty() ? kNever : delayed_sends_.front().since + context_.common.extra_send_delay;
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

void Shard::Enqueue(Entry& entry, AssociationId id) {
  if (!std::exchange(entry.queued, true)) queue_.PushBack({id, context_.now});
}

void Shard::EnqueueDue() {
  for (size_t due = 0; due < kAssociationsPerTurn; ++due) {
    const auto owner = wheel_.PopDue(context_.now);
    if (!owner) break;
    Enqueue(*entries_.Find({*owner}), {*owner});
  }
}

// They have waited for company already, so they overtake the associations that are lingering, but none that is overdue.
void Shard::EnqueueDelayedSacks(Duration linger) {
  ExpectEntries(delayed_sacks_, [&](const DelayedSack& each) { return each.due_at <= context_.now; });
  for (size_t due = 0; due < kAssociationsPerTurn && NextDelayedSack() <= context_.now; ++due) {
    const AssociationId id = delayed_sacks_.PopFront().id;
    Entry* const entry = entries_.Find(id);
    if (!entry || entry->sack_listed_for > context_.now) continue;
    if (linger == 0s || output_wait_ > 0s) {
      Enqueue(*entry, id);
    } else {
      entry->queued = true;
      queue_.PushFront({id, std::min(context_.now - linger, queue_.empty() ? kNever : queue_.front().since)});
    }
  }
}

// Rounded up like the wheel's timers, so that those of one tick share a turn.
Instant Shard::NextDelayedSack() const {
  return delayed_sacks_.empty() ? kNever : wheel_.RoundUp(delayed_sacks_.front().due_at);
}

size_t Shard::CountDue(Duration linger) const {
  size_t due = 0;
  while (due < std::min(queue_.size(), kAssociationsPerTurn) && queue_[due].since + linger <= context_.now) ++due;
  return due;
}

void Shard::Flush(Duration linger) {
  EnqueueDue();
  EnqueueDelayedSacks(linger);
  EnqueueDelayedSends();
  const uint64_t& packets = context_.counters.packets_sent;
  const uint64_t packet_limit = packets + kPacketsPerTurn;
  size_t done = 0;
  const auto id_at = [&](size_t index) { return queue_[index - done].id; };
  const auto with_id = [&](void (Shard::*hint)(AssociationId) const) {
    return [&, hint](size_t index) { (this->*hint)(id_at(index)); };
  };
  Pipeline(
      CountDue(linger),
      [&](size_t) {
        FlushNext(linger, packet_limit);
        ++done;
        return packets < packet_limit;
      },
      with_id(&Shard::ExpectLookup), with_id(&Shard::ExpectFlush), with_id(&Shard::ExpectFlushsQueues),
      with_id(&Shard::ExpectFlushsPayloads));
}

void Shard::FlushNext(Duration linger, uint64_t packet_limit) {
  Entry* const entry = entries_.Find(queue_.PopFront().id);
  if (!entry) return;
  const Tcb& tcb = entry->association.tcb();
  const auto flush = [this, entry, linger, packet_limit] {
    if (context_.counters.packets_sent < packet_limit) return FlushOne(*entry, linger > 0ms);
    again_.push_back(entry->association.tcb().id);
  };
  context_.is_forked() && NeedsLoop(tcb) ? context_.referrals.Add(tcb.id, flush) : flush();
}

void Shard::FlushOne(Entry& entry, bool lingering) {
  entry.queued = false;
  entry.delayed_bytes = 0;
  const Tcb& tcb = entry.association.tcb();
  const uint64_t messages = context_.counters.messages_received;
  if (Survives(tcb, [&] { return entry.association.Flush(); })) {
    Schedule(entry, lingering);
    told_user_ |= context_.counters.messages_received != messages;
  } else {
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
  return std::min({wheel_.NextVisit(), NextDelayedSack(), NextDelayedSend(),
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
