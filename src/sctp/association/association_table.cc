#include "sctp/association/association_table.h"

#include <fmt/core.h>

#include "sctp/containers/prefetch.h"

namespace hitless::sctp {
namespace {

// These keep a turn to about two milliseconds.
constexpr size_t kPacketsPerTurn = 1024;
constexpr size_t kAssociationsPerTurn = 2048;
constexpr size_t kSendsReturnedPerTurn = 8192;

// To try a new association's other paths costs a quarter as much as its handshake. In an avalanche the peers would take
// that delay for the round trip, so the trials wait for their turn.
constexpr Duration kBetweenTrials = 250us;
constexpr int kTrialsAtOnce = 4096;

AbortCause CauseOf(const Ending& ending) {
  if (!ending.peers_cause) return {};
  const ByteView all = ending.peers_cause->information;
  const ByteView kept = all.first(std::min(all.size(), AbortCause::kMostInformation));
  return {static_cast<uint16_t>(ending.peers_cause->code), {kept.begin(), kept.end()}};
}

// For the log. The information is the peer's own bytes, and stays out of it.
std::string Explain(const Ending& ending) {
  if (!ending.peers_cause) return std::string(ending.why);
  return fmt::format("{}, with cause {}", ending.why, static_cast<uint16_t>(ending.peers_cause->code));
}

}  // namespace

// The survivor runs the same code and gets the same packets, so a crash that a peer can cause would take both machines.
// An Association changes the store only by whole facts, and all else that it changes goes with it.
Outcome AssociationTable::Contain(const Tcb& tcb, auto&& work) {
  try {
    const AssertionsThrow scope(context_.config.contains_faults);
    return work();
  } catch (const BrokenInvariant& fault) {
    return Discard(tcb, fault);
  }
}

// Anybody can forge the address of a packet that has no association's tag, so all such count as one peer.
void AssociationTable::OnHandshakeFault(const Incoming& incoming, const BrokenInvariant& fault) {
  const Tcb* const tcb = context_.store.table().FindByKey(incoming.identity().key());
  if (tcb) return Close(*tcb, Discard(*tcb, fault));
  NoteFault(/*peer=*/"", "a handshake with " + incoming.route.remote.ToString(), fault);
}

Ending AssociationTable::Discard(const Tcb& tcb, const BrokenInvariant& fault) {
  NoteFault(tcb.peer.ToString(), NameOf(tcb), fault);
  entries_.Erase(tcb.id);
  constexpr std::string_view kWhy = "the gateway has a bug";
  return {CloseReason::kGatewayFailed, kWhy, Objection{wire::CauseCode::kUserInitiatedAbort},
          /*state_in_doubt=*/tcb.is_up()};
}

// A fault that strikes a second peer may be this process's own, and would go on to end them all. A takeover ends none.
void AssociationTable::NoteFault(const std::string& peer, std::string_view victim, const BrokenInvariant& fault) {
  const bool spreads = std::exchange(last_faulty_peer_, peer).value_or(peer) != peer;
  if (spreads && context_.has_standby) AssertionFailed(fault.what(), __FILE__, __LINE__);
  context_.log.Write(Severity::kAlarm, "engine_fault",
                     fmt::format("A bug of the gateway's ends {}. Please report it: {}", victim, fault.what()));
}

AssociationTable::Entry& AssociationTable::Add(const Tcb& tcb) {
  return entries_.Add(tcb.id, std::make_unique<Entry>(context_, tcb));
}

const Tcb& AssociationTable::Establish(Image image, CookieStamp cookie_stamp) {
  const AssociationId id = image.control.id;
  image.control.state = State::kEstablished;
  image.control.cookie_stamp = cookie_stamp;
  image.control.peer_cookie = {};
  image.control.opened_at = context_.config.clock_origin + context_.now.time_since_epoch();
  context_.work += work::kOpeningOrClosing;
  context_.recorder.Record(Opened{std::move(image)});
  const Tcb& tcb = *context_.store.table().Find(id);
  Entry& entry = Add(tcb);
  last_trial_at_ = std::max(last_trial_at_, context_.now - kTrialsAtOnce * kBetweenTrials) + kBetweenTrials;
  entry.association.PostponeTrials(last_trial_at_);
  Enqueue(entry, id);
  ++context_.counters.associations_opened;
  context_.log.Write(Severity::kInfo, "association_up", fmt::format("Established {}.", NameOf(tcb)));
  return tcb;
}

AssociationTable::Entry& AssociationTable::Wake(const Tcb& tcb, Association::Wakening wakening) {
  Entry* entry = entries_.Find(tcb.id);
  if (!entry) {
    entry = &Add(tcb);
    ++context_.counters.associations_resumed;
    entry->association.Resume(wakening);
  }
  Enqueue(*entry, tcb.id);
  return *entry;
}

Association& AssociationTable::Attend(const Tcb& tcb, Association::Wakening wakening) {
  const AssertionsThrow never(false);  // A handshake may wake an association that its fault would not end.
  Association& association = Wake(tcb, wakening).association;
  association.EndSteady();
  return association;
}

Outcome AssociationTable::OnPacket(const Tcb& tcb, const Incoming& incoming) {
  Association& association = Wake(tcb).association;
  return Contain(tcb, [&] { return association.OnPacket(incoming); });
}

bool AssociationTable::TakePredicted(const Tcb& tcb, const Incoming& incoming) {
  Entry* const entry = entries_.Find(tcb.id);
  if (!entry || !entry->association.IsPredicted(incoming)) return false;
  if (const Outcome outcome = Contain(tcb, [&] { return entry->association.OnPredictedPacket(incoming); })) {
    Close(tcb, *outcome);
  } else if (!entry->queued && entry->association.CanSkipFlush()) {
    Schedule(*entry, /*lingering=*/false);
  } else {
    Enqueue(*entry, tcb.id);
  }
  return true;
}

void AssociationTable::OnSendQueued(const Tcb& tcb) { Wake(tcb); }

const Association* AssociationTable::Find(AssociationId id) const {
  const Entry* const entry = entries_.Find(id);
  return entry ? &entry->association : nullptr;
}

void AssociationTable::ExpectPackets(const LookAhead<const Tcb>& tcbs) const {
  const TcbTable& table = context_.store.table();
  for (const Tcb* tcb : tcbs) {
    entries_.Prefetch(tcb->id);
    table.ExpectId(tcb->id);
    table.ExpectTouch(*tcb);
    tcb->outbound.PrefetchEnds();
  }
  LookAhead<const Entry> entries;
  for (const Tcb* tcb : tcbs) {
    if (const Entry* const entry = entries_.Find(tcb->id); entries.Add(entry)) entry->Prefetch();
    tcb->outbound.PrefetchOldestPayloads();
  }
  for (const Entry* entry : entries) entry->association.sender().outstanding().Prefetch();
}

void AssociationTable::ExpectSends(std::span<const AssociationId> ids) const {
  const TcbTable& table = context_.store.table();
  for (const AssociationId id : ids) {
    table.ExpectId(id);
    entries_.Prefetch(id);
  }
  LookAhead<const Tcb> tcbs;
  for (const AssociationId id : ids) {
    if (const Tcb* const tcb = table.Find(id); tcbs.Add(tcb)) tcb->PrefetchForSend();
    PrefetchLine(entries_.Find(id));
  }
  for (const Tcb* tcb : tcbs) {
    table.ExpectTouch(*tcb);
    tcb->outbound.sends().Prefetch(tcb->outbound.sends().size());
  }
}

void AssociationTable::ExpectQueued() const {
  const TcbTable& table = context_.store.table();
  const size_t count = std::min(queue_.size(), kLookAhead);
  for (size_t i = 0; i < count; ++i) {
    table.ExpectId(queue_[i].id);
    entries_.Prefetch(queue_[i].id);
  }
  LookAhead<const Entry> entries;
  for (size_t i = 0; i < count; ++i) {
    if (const Entry* const entry = entries_.Find(queue_[i].id); entries.Add(entry)) entry->Prefetch();
    if (const Tcb* const tcb = table.Find(queue_[i].id)) tcb->PrefetchForPacket();
  }
  for (const Entry* entry : entries) entry->association.sender().PrefetchQueues();
  for (const Entry* entry : entries) entry->association.sender().PrefetchUnsent();
}

void AssociationTable::Enqueue(Entry& entry, AssociationId id) {
  if (!std::exchange(entry.queued, true)) queue_.PushBack({id, context_.now});
}

void AssociationTable::Close(const Tcb& tcb, const Ending& ending) {
  const AssertionsThrow never(false);
  const AssociationId id = tcb.id;
  if (ending.objection && tcb.state != State::kCookieWait) {
    const Association* const association = Find(id);
    const Route route = RouteOf(tcb, association ? association->paths().Best() : Paths(context_, tcb).Best());
    Bundler bundler(context_, tcb);
    bundler.AddCause(route, wire::ChunkType::kAbort, ending.objection->code, ending.objection->information);
  }
  Report(tcb, ending);
  context_.work += work::kOpeningOrClosing;
  if (ending.reason == CloseReason::kShutdown) context_.shutdowns.Add(tcb.identity.key(), context_.now);
  entries_.Erase(id);
  RecordClose(tcb, context_.recorder, ending.reason, ending.state_in_doubt, CauseOf(ending), ending.unconfirmed);
  on_closed_(id);
}

void AssociationTable::Report(const Tcb& tcb, const Ending& ending) {
  Counters& counters = context_.counters;
  if (!tcb.is_up()) {
    context_.log.Write(Severity::kWarning, "dial_failed",
                       fmt::format("Could not open {}: {}.", NameOf(tcb), Explain(ending)));
  } else if (ending.reason == CloseReason::kShutdown) {
    ++counters.associations_shut_down;
    context_.log.Write(Severity::kInfo, "association_down", fmt::format("Shut down {}.", NameOf(tcb)));
  } else {
    ++counters.associations_failed;
    if (ending.reason == CloseReason::kPeerRestarted) ++counters.peer_restarts;
    if (ending.reason == CloseReason::kProtocolViolation) ++counters.protocol_violations;
    context_.log.Write(Severity::kWarning, "association_failed",
                       fmt::format("Lost {}: {}.", NameOf(tcb), Explain(ending)));
  }
}

void AssociationTable::EnqueueDue() {
  for (size_t due = 0; due < kAssociationsPerTurn; ++due) {
    const auto owner = wheel_.PopDue(context_.now);
    if (!owner) break;
    Enqueue(*entries_.Find({*owner}), {*owner});
  }
}

void AssociationTable::EnqueueDelayedSacks() {
  for (size_t due = 0; due < kAssociationsPerTurn && NextDelayedSack() <= context_.now; ++due) {
    const AssociationId id = delayed_sacks_.PopFront().id;
    Entry* const entry = entries_.Find(id);
    if (entry && entry->sack_listed_for <= context_.now) Enqueue(*entry, id);
  }
}

// Rounded up like the wheel's timers, so that those of one tick share a turn.
Instant AssociationTable::NextDelayedSack() const {
  return delayed_sacks_.empty() ? kNever : wheel_.RoundUp(delayed_sacks_.front().due_at);
}

Instant AssociationTable::LendMemory() {
  constexpr Duration kBetweenReviews = 100ms;
  ReceiveMemory& memory = context_.memory;
  memory.SettleOverdrafts();
  if (const auto [laggard, defaulted] = memory.FindLaggard(context_.now); defaulted) {
    Close(*laggard, {CloseReason::kProtocolViolation, "a message stays unfinished while others wait for its memory",
                     Objection{wire::CauseCode::kOutOfResource}});
    return context_.now;
  } else if (laggard) {
    Attend(*laggard).GiveUpLoan();
  }
  for (size_t made = 0; made < kAssociationsPerTurn; ++made) {
    const Tcb* const borrower = memory.Lend(context_.now);
    if (!borrower) break;
    Attend(*borrower);
  }
  return memory.has_queue() ? context_.now + kBetweenReviews : kNever;
}

Instant AssociationTable::Flush(Duration linger) {
  EnqueueDue();
  EnqueueDelayedSacks();
  const Counters& counters = context_.counters;
  const uint64_t packet_limit = counters.packets_sent + kPacketsPerTurn;
  const uint64_t messages_before = counters.messages_received;
  size_t sends_returned = 0;
  bool closed = false;
  const size_t queued = std::min(queue_.size(), kAssociationsPerTurn);
  for (size_t done = 0; done < queued && counters.packets_sent < packet_limit && sends_returned < kSendsReturnedPerTurn;
       ++done) {
    if (queue_.front().since + linger > context_.now) break;
    if (done % kLookAhead == 0) ExpectQueued();
    Entry* const found = entries_.Find(queue_.PopFront().id);
    if (!found) continue;
    Entry& entry = *found;
    entry.queued = false;
    const Tcb& tcb = entry.association.tcb();
    if (const Outcome outcome = Contain(tcb, [&] { return entry.association.Flush(); })) {
      closed = true;
      sends_returned += tcb.outbound.sends().size();
      Close(tcb, *outcome);
    } else {
      Schedule(entry, linger > 0ms);
    }
  }
  // Those with more to send may overtake the associations that are lingering, but none that is overdue.
  output_wait_ = queue_.empty() ? 0s : std::max<Duration>(context_.now - queue_.front().since - linger, 0s);
  for (const AssociationId id : again_) {
    const Waiting waiting{id, context_.now - linger};
    output_wait_ > 0s ? queue_.PushBack(waiting) : queue_.PushFront(waiting);
  }
  again_.clear();
  const Instant next_review = LendMemory();
  // The user was flushed before us, so whatever we have just told it needs another turn.
  const bool told_user = closed || counters.messages_received != messages_before;
  if (told_user) return context_.now;
  return std::min(
      {next_review, wheel_.NextVisit(), NextDelayedSack(), queue_.empty() ? kNever : queue_.front().since + linger});
}

// Most deadlines move later with every packet. Waking once too early costs less than moving the timer each time.
void AssociationTable::Schedule(Entry& entry, bool lingering) {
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
