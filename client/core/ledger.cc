#include "core/ledger.h"

namespace hitless::client {
namespace {

size_t ChargeOf(const sctp::Send& send) { return sctp::Charge(send.message.payload.size()); }

}  // namespace

Status Ledger::Admit(const Outgoing& outgoing) {
  const auto found = entries_.find(AssociationId{outgoing.association});
  if (found == entries_.end() || found->second.state != State::kUp) return Status::kNoAssociation;
  Entry& entry = found->second;
  if (outgoing.stream >= entry.streams) return Status::kInvalid;
  if (entry.queued < entry.buffer) return Status::kOk;
  entry.refused = true;
  return Status::kQueueFull;
}

bool Ledger::IsUp(AssociationId id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && (found->second.state == State::kUp || found->second.state == State::kClosing);
}

uint64_t Ledger::TagsOf(AssociationId id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? 0 : found->second.tags;
}

void Ledger::OnInherited(const frame::Inherited& inherited) {
  OnUp(inherited.info);
  Entry& entry = entries_[inherited.info.id];
  if (inherited.up_to_come) entry.state = State::kUpToCome;
  entry.last_inherited = inherited.unconfirmed;
  entry.inherited += inherited.queued;
  entry.queued += inherited.queued;
  queued_ += inherited.queued;
}

void Ledger::OnUp(const sctp::AssociationInfo& info) {
  Entry& entry = entries_[info.id];
  entry.state = State::kUp;
  entry.streams = info.outbound_streams;
  entry.tags = info.tags();
  entry.buffer = info.send_buffer;
}

void Ledger::OnSend(RequestNumber number, const frame::Outgoing& outgoing) {
  Entry& entry = entries_[outgoing.association];
  const size_t charge =
      ChargeOf(entry.unconfirmed.emplace_back(sctp::Send{number, outgoing.context, outgoing.message}));
  entry.queued += charge;
  queued_ += charge;
}

void Ledger::OnClosing(AssociationId id) { entries_[id].state = State::kClosing; }

void Ledger::OnConfirmed(AssociationId id, RequestNumber through) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  size_t charge = 0;
  if (through >= entry.last_inherited) {
    entry.last_inherited = {};
    charge = std::exchange(entry.inherited, 0);
  }
  for (; !entry.unconfirmed.empty() && entry.unconfirmed.front().number <= through; entry.unconfirmed.pop_front()) {
    charge += ChargeOf(entry.unconfirmed.front());
  }
  Release(id, entry, charge);
}

void Ledger::OnSendFailed(const mailbox::SendFailed& failed) {
  const auto found = entries_.find(failed.association);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  const RequestNumber number = failed.send.number;
  if (number <= entry.last_inherited) entry.last_failed = number;

  const auto send = std::partition_point(entry.unconfirmed.begin(), entry.unconfirmed.end(),
                                         [&](const sctp::Send& earlier) { return earlier.number < number; });
  if (send != entry.unconfirmed.end() && send->number == number) {
    Release(failed.association, entry, ChargeOf(*send));
    entry.unconfirmed.erase(send);
  }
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

void Ledger::Release(AssociationId id, Entry& entry, size_t charge) {
  entry.queued -= charge;
  queued_ -= charge;
  const bool has_room = entry.queued < entry.buffer || entry.state == State::kEnded;
  if (has_room && std::exchange(entry.refused, false)) inbox_.NoteWritable(id.value);
}

void Ledger::ReportAllFailed() {
  std::vector<AssociationId> ids;
  for (const auto& [id, entry] : entries_) ids.push_back(id);
  std::sort(ids.begin(), ids.end());

  for (const AssociationId id : ids) {
    Entry& entry = entries_[id];
    for (const sctp::Send& send : std::exchange(entry.unconfirmed, {})) {
      inbox_.PushOwn({SendFailed{ToMessage(id, send.message), send.context, SendOutcome::kUnknown}});
    }
    if (IsUp(id)) {
      inbox_.PushOwn({Down{id.value, CloseReason::kGatewayFailed, /*inbound_may_be_missing=*/true,
                           /*sends_may_be_missing=*/entry.last_failed < entry.last_inherited}});
    }
  }
  entries_.clear();
}

}  // namespace hitless::client
