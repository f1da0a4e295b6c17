#include "sidecar/uplink.h"

#include "base/assert.h"
#include "base/codec.h"

namespace hitless::exec {
namespace {

static_assert(Transcript::kMaxSize <= client::kMaxAssociationCheckpointSize);

client::Outgoing ToOutgoing(const Association& association, const Write& write) {
  return {.association = association.up.association,
          .payload = write.payload,
          .stream = write.info.sinfo_stream,
          .payload_protocol = ntohl(write.info.sinfo_ppid),
          .unordered = (write.info.sinfo_flags & SCTP_UNORDERED) != 0,
          .context = write.info.sinfo_context};
}

Parting PartingOf(const Association& association) {
  const Parting& recorded = association.transcript.parting();
  if (association.dues.ending == Ending::kNone) return recorded;
  const bool closed =
      association.state == Association::State::kDetached && association.unread < Association::Unread::kToBeLeft;
  return {std::max(recorded.ending, association.dues.ending), recorded.closed || closed};
}

Bytes Save(Transcript transcript, ReadMark mark) {
  Shorten(mark, (Transcript::kMaxSize - EncodedSize(transcript)) / ReadMark::kSpanSize);
  transcript.read_mark() = std::move(mark);
  return transcript.Save();
}

}  // namespace

void Uplink::Note(Association& association) {
  Dues& dues = association.dues;
  if (association.up.association == 0) return;       // They will go to the association that takes its place.
  if (association.lost && association.down) return;  // No gateway knows of it.
  const bool is_full = !full_.empty() && full_.contains(association.shared_from_this());
  has_output_ |= dues.ending == Ending::kAbort || (!is_full && (!dues.writes.empty() || dues.ending != Ending::kNone));
  if (!std::exchange(dues.listed, true)) listed_.push_back(association.shared_from_this());
}

void Uplink::Retry() {
  for (const AssociationRef& association : std::exchange(full_, {})) Note(*association);
}

std::vector<AssociationRef> Uplink::Unconsumed() const {
  std::vector<AssociationRef> all;
  std::ranges::copy_if(listed_, std::back_inserter(all),
                       [](const AssociationRef& each) { return !each->reads.empty(); });
  return all;
}

size_t Uplink::CountWrites(Association& association, uint64_t step) const {
  if (!full_.empty() && full_.contains(association.shared_from_this())) return 0;
  const std::deque<Write>& writes = association.dues.writes;
  return std::ranges::find_if(writes, [&](const Write& write) { return write.step > step; }) - writes.begin();
}

// A rest or a call says nothing of a write that is left out, so it waits for that.
OpenReads::Step Uplink::ReceiptsOf(const Terms& terms) const {
  if (!full_.empty() || !terms.has_all_writes) return {};
  return {.complete_through = terms.step, .is_at_rest = terms.is_clean};
}

Uplink::Outcome Uplink::Commit(const Terms& terms) {
  const std::vector<AssociationRef> due = std::exchange(listed_, {});
  std::vector<Part> parts;
  for (const AssociationRef& each : due)
    parts.push_back({each.get(), CountWrites(*each, terms.step), each->reads.entries().size()});
  const bool borrows = has_output_ && !is_reserve_spent_;
  if (borrows) client_->OpenReserve();
  OpenReads::Step whole = ReceiptsOf(terms);
  whole.changes = open_.changes();
  Attempt attempt = Submit(parts, Stage::kLast, std::move(whole));
  if (attempt != Attempt::kDone && attempt != Attempt::kJammed) attempt = CommitInParts(due, terms);
  if (borrows) client_->CloseReserve();

  has_output_ = false;
  const bool is_done = attempt == Attempt::kDone;
  for (const AssociationRef& association : due) {
    Dues& dues = association->dues;
    dues.listed = false;
    if (is_done) End(*association);
    const bool has_writes = !dues.writes.empty() || dues.ending != Ending::kNone;
    if (!is_done || (has_writes && !full_.contains(association))) Note(*association);
    if (association->down && association->reads.empty()) on_consumed_(*association);
  }
  if (!is_done) return attempt == Attempt::kTableFull ? Outcome::kTableFull : Outcome::kJammed;
  (unaccepted_.empty() ? accepted_step_ : unaccepted_.back().step) = terms.step;
  return terms.is_clean && !full_.empty() ? Outcome::kDoubtful : Outcome::kAsAsked;
}

void Uplink::PlaceOrders() {
  for (const std::function<void()>& order : std::exchange(orders_, {})) order();
}

// It is too large, or the table or a send queue is full. Each prefix of its parts is a doubtful commit: first all reads
// go into the table, then come the writes in the order in which they were made, and last the other receipts and the
// endings.
Uplink::Attempt Uplink::CommitInParts(const std::vector<AssociationRef>& due, const Terms& terms) {
  std::vector<Part> parts;
  for (const AssociationRef& each : due) parts.push_back({each.get(), 0, each->reads.entries().size()});
  Attempt attempt = SubmitChanges();
  if (attempt == Attempt::kDone) attempt = SubmitWithoutWrites(parts, Stage::kEarly);
  if (attempt == Attempt::kDone) attempt = SubmitWrites(due, terms.step);
  if (attempt != Attempt::kDone) return attempt;
  const OpenReads::Step receipts = ReceiptsOf(terms);
  open_.Settle(receipts.complete_through, receipts.is_at_rest);
  attempt = SubmitChanges();
  for (Part& part : parts) part.reads = 0;
  return attempt == Attempt::kDone ? SubmitWithoutWrites(parts, Stage::kLast) : attempt;
}

Uplink::Attempt Uplink::SubmitChanges() {
  for (size_t most = client::kMaxChangesInCommit; open_.changes() != 0;) {
    most = std::min(most, open_.changes());
    const Attempt attempt = Submit({}, Stage::kEarly, {.changes = most});
    if (attempt != Attempt::kDone && attempt != Attempt::kTooLarge) return attempt;
    if (attempt == Attempt::kTooLarge) most /= 2;
    HITLESS_ASSERT(most != 0);
  }
  return Attempt::kDone;
}

Uplink::Attempt Uplink::SubmitWithoutWrites(std::span<const Part> parts, Stage stage) {
  Attempt attempt = Submit(parts, stage);
  if (attempt != Attempt::kTooLarge) return attempt;
  if (parts.size() > 1) {
    attempt = SubmitWithoutWrites(parts.first(parts.size() / 2), stage);
    return attempt == Attempt::kDone ? SubmitWithoutWrites(parts.subspan(parts.size() / 2), stage) : attempt;
  }
  const auto [association, writes, reads] = parts.front();
  HITLESS_ASSERT(reads > 1);
  const std::array halves{Part{association, 0, reads / 2}, Part{association, 0, reads - reads / 2}};
  attempt = SubmitWithoutWrites(std::span(halves).first(1), stage);
  return attempt == Attempt::kDone ? SubmitWithoutWrites(std::span(halves).last(1), stage) : attempt;
}

Uplink::Attempt Uplink::SubmitWrites(const std::vector<AssociationRef>& due, uint64_t step) {
  using Turn = std::pair<uint64_t, Association*>;
  std::deque<Turn> turns;
  for (const AssociationRef& each : due) {
    for (size_t count = CountWrites(*each, step), i = 0; i < count; ++i) {
      turns.emplace_back(each->dues.writes[i].step, each.get());
    }
  }
  std::ranges::sort(turns);
  for (size_t most = client::kMaxSendsInCommit; !turns.empty();) {
    const auto end = turns.begin() + static_cast<ptrdiff_t>(std::min(most, turns.size()));
    std::map<Association*, size_t> counts;
    for (auto turn = turns.begin(); turn != end; ++turn) ++counts[turn->second];
    std::vector<Part> parts;
    for (const auto& [association, count] : counts) parts.push_back({association, count});
    switch (const Attempt attempt = Submit(parts, Stage::kEarly)) {
      case Attempt::kDone:
        turns.erase(turns.begin(), end);
        break;
      case Attempt::kTooLarge:
        most = std::min(most, turns.size()) / 2;
        HITLESS_ASSERT(most != 0);
        break;
      case Attempt::kRefused:
        std::erase_if(turns, [&](const Turn& turn) { return full_.contains(turn.second->shared_from_this()); });
        break;
      default:
        return attempt;
    }
  }
  return Attempt::kDone;
}

// The transcript with those writes, if it changes. A request whose answer is not among them stays unanswered in it, so
// a successor is given it again.
std::optional<Transcript> Uplink::TranscriptAfter(const Part& part, Stage stage) const {
  Association& association = *part.association;
  const Dues& dues = association.dues;
  std::optional<Transcript> transcript;
  const auto changed = [&]() -> Transcript& {
    return transcript ? *transcript : transcript.emplace(association.transcript);
  };
  if (dues.transcript_changed) changed();
  for (size_t i = 0; i < part.writes; ++i) {
    const Write& write = dues.writes[i];
    if (write.opening == Protocol::kNone) continue;
    changed().Observe(write.opening, Party::kProgram, write.payload, ntohl(write.info.sinfo_ppid),
                      write.info.sinfo_stream, first_moment_ + write.step);
  }
  // An effect does not wait for a handshake or for a peer's room, so it may show that these sends have returned.
  const auto left_out = dues.writes.begin() + static_cast<ptrdiff_t>(part.writes);
  const bool has_all = left_out == dues.writes.end();
  const bool lacks_writes = !has_all && (full_.contains(association.shared_from_this()) ||
                                         std::ranges::any_of(left_out, dues.writes.end(), &Write::early));
  if (lacks_writes != association.transcript.lacks_writes()) changed().SetLacksWrites(lacks_writes);
  const bool ends_now = stage != Stage::kEarly && (has_all || dues.ending == Ending::kAbort);
  if (ends_now && PartingOf(association) != association.transcript.parting()) changed().Part(PartingOf(association));
  return transcript;
}

// One commit of the gateway's. Unless it is done, nothing has changed but the list of the full.
Uplink::Attempt Uplink::Submit(std::span<const Part> parts, Stage stage, OpenReads::Step step) {
  struct Change {
    Reads::Plan plan;
    std::optional<Transcript> transcript;
    std::optional<Bytes> checkpoint;
  };
  std::vector<Change> changes(parts.size());
  std::vector<client::Progress> progress;
  std::vector<client::Outgoing> sends;
  size_t bytes = 0, consumed = 0;
  for (size_t index = 0; index < parts.size(); ++index) {
    const Part& part = parts[index];
    const Association& association = *part.association;
    Change& change = changes[index];
    change.plan = association.reads.PlanFor(part.reads);
    for (size_t i = 0; i < change.plan.consumed; ++i) {
      if (const OpenReads::Id read = association.reads.entries()[i].read) step.consumed.push_back(read);
    }
    change.transcript = TranscriptAfter(part, stage);
    if (change.transcript || change.plan.mark) {
      change.checkpoint = Save(change.transcript.value_or(association.transcript),
                               change.plan.mark.value_or(association.reads.committed_mark()));
      bytes += change.checkpoint->size();
    }
    if (change.plan.consumed != 0 || change.checkpoint) {
      progress.push_back({association.up.association, change.plan.through, change.checkpoint});
    }
    consumed += change.plan.consumed;
    for (size_t i = 0; i < part.writes; ++i) {
      const Write& write = association.dues.writes[i];
      bytes += sends.emplace_back(ToOutgoing(association, write)).payload.size();
      step.writes.push_back(write.step);
      if (write.forwards == 0) continue;
      step.forwards.push_back(
          {write.forwards, {association.up.association, HopByHopOf(write.payload), IdentityOfRequest(write.payload)}});
    }
    if (std::max(sends.size(), progress.size()) > client::kMaxSendsInCommit || bytes > client::kMaxBytesInCommit ||
        consumed > client::kMaxUncommittedEvents) {
      return Attempt::kTooLarge;
    }
  }
  const auto plan_table = [&](bool puts_numbers) {
    OpenReads::Plan table = open_.PlanFor(step);
    for (size_t index = 0; index < parts.size(); ++index) {
      const Association& association = *parts[index].association;
      const Reads::Plan& plan = changes[index].plan;
      if (plan.consumed == 0) continue;
      if (association.down && plan.through == association.last_sequence) {
        table.count += association.sequence_numbers.PlanEnd(association.up.association, table.entries);
      } else if (puts_numbers) {
        table.count += association.sequence_numbers.Plan(association.up.association, plan.through, table.entries);
      }
    }
    return table;
  };
  const OpenReads::Plan table = plan_table(/*puts_numbers=*/true);
  if (table.count > client::kMaxChangesInCommit || table.entries.packed().size() > client::kMaxBytesOfChanges) {
    return Attempt::kTooLarge;
  }

  std::optional<Bytes> checkpoint;
  if (committed_checkpoint_ != checkpoint_) Encoder{checkpoint.emplace()}(checkpoint_);
  if (!progress.empty() || !sends.empty() || checkpoint || has_answers_ || table.count != 0) {
    client::Result result = client_->CommitProgress(progress, sends, checkpoint, {}, table.entries);
    if (result.status == client::Status::kTableFull)  // No message waits for room for the sequence numbers.
      result = client_->CommitProgress(progress, sends, checkpoint, {}, plan_table(/*puts_numbers=*/false).entries);
    if (result.status == client::Status::kTableFull) return Attempt::kTableFull;
    // An overloaded gateway will take the step whole, once it has taken the earlier ones. A peer may never make room.
    const bool waits_for_peers = result.full != 0 || unaccepted_.empty();
    if (result.status == client::Status::kQueueFull && !sends.empty() && waits_for_peers) {
      for (const Part& part : parts) {
        const bool is_meant = result.full == 0 || result.full == part.association->up.association;
        if (is_meant && part.writes != 0) full_.insert(part.association->shared_from_this());
      }
      return Attempt::kRefused;
    }
    if (!result) return Attempt::kJammed;
    unaccepted_.push_back({result.ticket, sends.size()});
  }
  if (checkpoint) committed_checkpoint_ = checkpoint_;
  has_answers_ = false;
  open_.OnCommitted(step, table);
  for (size_t index = 0; index < parts.size(); ++index) {
    Association& association = *parts[index].association;
    Dues& dues = association.dues;
    Change& change = changes[index];
    for (size_t count = parts[index].writes; count > 0; --count, dues.writes.pop_front()) {
      dues.charge -= dues.writes.front().charge();
    }
    association.reads.OnCommitted(change.plan);
    if (change.plan.consumed != 0) association.up_sequence = 0;
    if (change.plan.consumed != 0) association.sequence_numbers.OnCommitted(change.plan.through);
    if (change.transcript) association.transcript = *std::move(change.transcript);
    if (change.checkpoint) association.up.checkpoint = *std::move(change.checkpoint);
    dues.transcript_changed = false;
  }
  return Attempt::kDone;
}

void Uplink::SpendReserve() {
  is_reserve_spent_ = true;
  client_->OpenReserve();
}

void Uplink::AbortFull(const std::function<void(const Association&, const Write&)>& on_unsent) {
  for (const AssociationRef& association : std::exchange(full_, {})) {
    Dues& dues = association->dues;
    if (dues.writes.empty()) continue;
    Log("{} has not taken the program's last {} writes. Aborting the association.", association->Describe(),
        dues.writes.size());
    for (const Write& write : dues.writes) on_unsent(*association, write);
    counters_.sends_failed += std::exchange(dues.writes, {}).size();
    dues.charge = 0;
    dues.ending = Ending::kAbort;
    Note(*association);
  }
}

// A successor must not be offered an association that is ending, so the checkpoint says so first.
void Uplink::End(Association& association) {
  Dues& dues = association.dues;
  const bool abort = dues.ending == Ending::kAbort;
  if (dues.ending == Ending::kNone || (!abort && !dues.writes.empty())) return;
  if (PartingOf(association) != association.transcript.parting()) return;
  const client::Association id = association.up.association;
  const client::Result result = abort ? client_->Abort(id) : client_->Shutdown(id);
  if (result.status != client::Status::kQueueFull) dues.ending = Ending::kNone;
  if (result) unaccepted_.push_back({result.ticket});
}

// When the pair has lost its state, the sends come back as failed and the reads go to nobody else. Nothing is undone.
uint64_t Uplink::PollAccepted() {
  for (; !unaccepted_.empty(); unaccepted_.pop_front()) {
    const client::Status status = client_->AwaitAcceptance(unaccepted_.front().ticket, 0s);
    if (status != client::Status::kOk && status != client::Status::kStateLost) break;
    accepted_step_ = std::max(accepted_step_, unaccepted_.front().step);
  }
  return accepted_step_;
}

void Uplink::WriteOff() {
  PollAccepted();
  Retry();
  for (const Unaccepted& commit : std::exchange(unaccepted_, {})) counters_.writes_lost += commit.writes;
  for (const AssociationRef& association : std::exchange(listed_, {})) {
    counters_.writes_lost += std::exchange(association->dues, {}).writes.size();
  }
  orders_.clear();
  committed_checkpoint_.reset();
  has_output_ = has_answers_ = is_reserve_spent_ = false;
}

}  // namespace hitless::exec
