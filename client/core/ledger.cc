#include "core/ledger.h"

namespace hitless::client {

Status Ledger::Admit(const Outgoing& outgoing) {
  const auto found = entries_.find(AssociationId{outgoing.association});
  if (found == entries_.end() || found->second.state != State::kUp) return Status::kNoAssociation;
  Entry& entry = found->second;
  if (IsSaidEnded(entry)) return Status::kNoAssociation;
  if (outgoing.stream >= entry.streams) return Status::kInvalid;
  if (reserve_is_open_ && entry.queued < frame::kSendBufferSlack * entry.buffer) return Status::kOk;
  if (entry.queued >= entry.buffer) {
    if (!std::exchange(entry.refused, true)) watched_[found->first] = {};
  } else if (!budgets_.IsSpent(*entry.budget, queued_)) {
    entry.overdraws = false;
    entry.budget->overdraft_limit.reset();
    return Status::kOk;
  } else if (entry.may_overdraw()) {
    entry.overdraws = true;
    return Status::kOk;
  } else if (!std::exchange(entry.refused_for_peer, true)) {
    entry.budget->refused.push_back(found->first);
    if (found->first != fullest_) watched_[found->first] = {};
  }
  return Status::kQueueFull;
}

void Ledger::Expect(AssociationId id) const { entries_.prefetch(id); }

void Ledger::ExpectChange(AssociationId id, size_t bytes_sent) const {
  if (const auto found = entries_.find(id); found != entries_.end()) found->second.unconfirmed.Prefetch(bytes_sent);
}

bool Ledger::IsUp(AssociationId id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && (found->second.state == State::kUp || found->second.state == State::kClosing);
}

uint64_t Ledger::TagsOf(AssociationId id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? 0 : found->second.tags;
}

void Ledger::OnAttached(const frame::Attached& attached) {
  ++attachment_;
  if (!budgets_.SetTerms(attached)) return;
  std::vector<AssociationId> ids;
  for (const auto& [id, entry] : entries_) ids.push_back(id);
  std::sort(ids.begin(), ids.end());
  for (const AssociationId id : ids) {
    Entry& entry = entries_[id];
    if (!entry.budget) continue;
    WakeRefused(*entry.budget);
    OpenBudget(entry);
  }
}

void Ledger::OpenBudget(Entry& entry) {
  if (entry.budget) entry.budget->queued -= entry.queued;
  entry.budget = budgets_.Open(entry.peer, entry.is_dialled);
  entry.budget->queued += entry.queued;
}

void Ledger::OnInherited(const frame::Inherited& inherited) {
  OnUp(inherited.info);
  Entry& entry = entries_[inherited.info.id];
  if (inherited.up_to_come) entry.state = State::kUpToCome;
  entry.last_inherited = inherited.unconfirmed;
  entry.inherited += inherited.queued;
  Count(entry, entry.queued + inherited.queued);
  if (entry.inherited > 0) watched_.try_emplace(inherited.info.id);
}

void Ledger::WatchFullestQueues() {
  absl::flat_hash_map<PeerBudgets::Budget*, std::pair<size_t, AssociationId>> fullest;
  for (const auto& [id, stall] : watched_) {
    const auto entry = entries_.find(id);
    if (entry != entries_.end() && entry->second.waits_for_others()) fullest[entry->second.budget.get()] = {};
  }
  if (fullest.empty()) return;
  for (const auto& [id, entry] : entries_) {
    const auto known = fullest.find(entry.budget.get());
    if (known != fullest.end()) known->second = std::max(known->second, std::pair(entry.queued, id));
  }
  for (const auto& [budget, queue] : fullest) watched_.try_emplace(budget->fullest = queue.second);
}

AssociationId Ledger::FindFullestQueue() const {
  std::pair<size_t, AssociationId> fullest;
  for (const auto& [id, entry] : entries_) fullest = std::max(fullest, std::pair(entry.queued, id));
  return fullest.first > 0 ? fullest.second : AssociationId{};
}

std::vector<AssociationId> Ledger::Ask(RequestNumber accepted, bool is_memory_full) {
  WatchFullestQueues();
  fullest_ = is_memory_full ? FindFullestQueue() : AssociationId{};
  if (fullest_ != AssociationId{}) watched_.try_emplace(fullest_);
  accepted_when_asked_ = accepted;
  std::vector<AssociationId> ids;
  auto next = watched_.upper_bound(asked_through_);
  while (next != watched_.end() && ids.size() < frame::kMaxRelayedInquiry / 4) {
    const auto found = entries_.find(asked_through_ = next->first);
    const Entry* const entry = found == entries_.end() ? nullptr : &found->second;
    if (entry != nullptr &&
        (entry->inherited > 0 || entry->is_refused() || entry->HoldsUpOthers(next->first) || next->first == fullest_)) {
      ids.push_back(next++->first);
    } else {
      next = watched_.erase(next);
    }
  }
  if (next == watched_.end()) asked_through_ = {};
  return ids;
}

// While an inherited send is in the queue, so are all of ours that were accepted before the question.
void Ledger::OnAnswer(Instant now, std::span<const frame::RelayedQueue> queues) {
  for (const frame::RelayedQueue& queue : queues) {
    const auto watched = watched_.find(queue.association);
    const auto found = entries_.find(queue.association);
    if (watched == watched_.end() || found == entries_.end() || queue.buffer == 0) continue;
    watched->second.OnAnswer(now, queue);
    Entry& entry = found->second;
    if (entry.HoldsUpOthers(queue.association) && watched->second.length() >= kOverdraftAfter &&
        !entry.budget->overdraft_limit)
      entry.budget->overdraft_limit = entry.budget->queued + kOverdraft;
    const size_t own = std::min<size_t>(queue.queued, entry.unconfirmed.ChargeThrough(accepted_when_asked_));
    entry.inherited = std::min<size_t>(entry.inherited, queue.queued - own);
    Recount(queue.association, entry);
  }
}

Duration Ledger::StallOf(AssociationId id) const {
  const auto watched = watched_.find(id);
  const auto entry = entries_.find(id);
  const bool is_full = watched != watched_.end() && entry != entries_.end() && entry->second.is_refused();
  if (!is_full) return {};
  if (!entry->second.waits_for_others()) return watched->second.length();
  const auto fullest = watched_.find(entry->second.budget->fullest);
  return fullest == watched_.end() ? Duration{} : std::min(fullest->second.length(), watched->second.watched_for());
}

void Ledger::OnUp(const sctp::AssociationInfo& info) {
  Entry& entry = entries_[info.id];
  entry.state = State::kUp;
  entry.streams = info.outbound_streams;
  entry.tags = info.tags();
  entry.buffer = info.send_buffer;
  if (!info.peer_addresses.empty()) entry.peer = info.peer_addresses.front();
  entry.is_dialled = info.context != 0;
  OpenBudget(entry);
}

void Ledger::OnSend(RequestNumber number, const Outgoing& outgoing) {
  Entry& entry = entries_[AssociationId{outgoing.association}];
  entry.unconfirmed.Add(number, outgoing);
  Count(entry, entry.queued + sctp::Charge(outgoing.payload.size()));
}

void Ledger::OnClosing(AssociationId id) { entries_[id].state = State::kClosing; }

void Ledger::OnConfirmed(AssociationId id, RequestNumber through) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (through >= entry.last_inherited) {
    entry.last_inherited = {};
    entry.inherited = 0;
  }
  entry.unconfirmed.RemoveThrough(through);
  Recount(id, entry);
}

void Ledger::OnEnded(AssociationId id) {
  const auto found = entries_.find(id);
  if (found == entries_.end() || std::exchange(found->second.ended_in, attachment_) == attachment_) return;
  Count(found->second, 0);
  Recount(id, found->second);
}

void Ledger::Forget(AssociationId id, RequestNumber number) { entries_[id].unconfirmed.Remove(number); }

void Ledger::OnSendFailed(const mailbox::SendFailed& failed) {
  const auto& [number, context, message] = failed.send;
  earlier_.OnSendFailed(failed.association, number);
  earlier_.relayed().OnSendFailed(failed.association, failed.send);
  const auto found = entries_.find(failed.association);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (number <= entry.last_inherited) entry.last_failed = number;

  if (entry.unconfirmed.Remove(number)) {
    earlier_.Add(failed.association, number,
                 {failed.association.value, message.payload.view(), message.stream, message.payload_protocol,
                  message.unordered, context},
                 /*told=*/true);
  }
  Recount(failed.association, entry);
  if (entry.state == State::kEnded && entry.unconfirmed.empty()) entries_.erase(found);
}

void Ledger::OnDown(const mailbox::Down& down) {
  const auto found = entries_.find(down.info.id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  entry.state = State::kEnded;
  // What has not been reported as failed by now was confirmed, though a takeover may have swallowed the word.
  OnConfirmed(down.info.id, std::max(down.last_queued, entry.last_inherited));
  if (entry.unconfirmed.empty()) entries_.erase(found);
}

void Ledger::Count(Entry& entry, size_t queued) {
  const size_t change = queued - std::exchange(entry.queued, queued);  // It wraps round if it is a fall.
  queued_ += change;
  if (entry.budget) entry.budget->queued += change;
}

void Ledger::WakeRefused(PeerBudgets::Budget& budget) {
  for (const AssociationId id : std::exchange(budget.refused, {})) {
    const auto found = entries_.find(id);
    if (found != entries_.end() && std::exchange(found->second.refused_for_peer, false)) inbox_.NoteWritable(id.value);
  }
}

void Ledger::WakeOverdrawers(PeerBudgets::Budget& budget) {
  std::erase_if(budget.refused, [&](AssociationId id) {
    const auto found = entries_.find(id);
    if (found == entries_.end() || !found->second.refused_for_peer || !found->second.may_overdraw()) return false;
    found->second.refused_for_peer = false;
    inbox_.NoteWritable(id.value);
    return true;
  });
}

void Ledger::Recount(AssociationId id, Entry& entry) {
  const size_t charge = entry.inherited + entry.unconfirmed.charge();
  Count(entry, IsSaidEnded(entry) ? std::min(charge, entry.queued) : charge);
  if (entry.budget && !entry.budget->refused.empty()) {
    if (entry.state == State::kEnded || IsSaidEnded(entry) || !budgets_.IsSpent(*entry.budget, queued_))
      WakeRefused(*entry.budget);
    if (entry.budget->overdraft_limit) WakeOverdrawers(*entry.budget);
  }
  const bool has_room = entry.queued < entry.buffer || entry.state == State::kEnded;
  if (has_room && std::exchange(entry.refused, false)) inbox_.NoteWritable(id.value);
}

void Ledger::OnDeposed() {
  earlier_.OnDeposed();
  for (auto& named : std::exchange(entries_, {})) {
    named.second.unconfirmed.ForEach(
        [&](RequestNumber number, const Outgoing& send) { earlier_.Add(named.first, number, send, /*told=*/false); });
  }
}

void Ledger::ReportAllFailed(bool others_relay) {
  std::vector<AssociationId> ids;
  for (const auto& [id, entry] : entries_) ids.push_back(id);
  std::sort(ids.begin(), ids.end());

  for (const AssociationId id : ids) {
    Entry& entry = entries_[id];
    std::exchange(entry.unconfirmed, {}).ForEach([&](RequestNumber number, const Outgoing& send) {
      inbox_.PushOwn({ToSendFailed(ToMessage(id, send), number, send.context, SendOutcome::kUnknown)}, number.value);
    });
    if (IsUp(id)) {
      inbox_.PushOwn({Down{id.value, CloseReason::kGatewayFailed, /*inbound_may_be_missing=*/true,
                           /*sends_may_be_missing=*/others_relay || entry.last_failed < entry.last_inherited}});
    }
  }
  entries_.clear();
}

}  // namespace hitless::client
