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
  std::vector<AssociationRef> all(holding_.begin(), holding_.end());
  for (const AssociationRef& association : listed_) {
    if (!association->reads.empty() && !holding_.contains(association)) all.push_back(association);
  }
  return all;
}

size_t Uplink::CountWrites(Association& association, uint64_t step) const {
  if (!full_.empty() && full_.contains(association.shared_from_this())) return 0;
  const std::deque<Write>& writes = association.dues.writes;
  return std::ranges::find_if(writes, [&](const Write& write) { return write.step > step; }) - writes.begin();
}

Uplink::Outcome Uplink::Commit(const Terms& terms) {
  for (const AssociationRef& association : holding_) {
    if (terms.is_clean && association->reads.has_fresh()) Note(*association);
  }
  const std::vector<AssociationRef> due = std::exchange(listed_, {});
  std::vector<Part> parts;
  for (const AssociationRef& each : due) parts.push_back({each.get(), CountWrites(*each, terms.step)});
  const bool borrows = has_output_ && !is_reserve_spent_;
  if (borrows) client_->OpenReserve();
  const bool is_clean = terms.is_clean && full_.empty();
  const Attempt attempt = Submit(parts, is_clean ? Stage::kLastClean : Stage::kLastDoubtful);
  const Outcome outcome = attempt == Attempt::kJammed  ? Outcome::kJammed
                          : attempt != Attempt::kDone  ? CommitInParts(due, terms)
                          : is_clean == terms.is_clean ? Outcome::kAsAsked
                                                       : Outcome::kDoubtful;
  if (borrows) client_->CloseReserve();

  has_output_ = false;
  for (const AssociationRef& association : due) {
    Dues& dues = association->dues;
    dues.listed = false;
    if (outcome != Outcome::kJammed) End(*association);
    const bool has_writes = !dues.writes.empty() || dues.ending != Ending::kNone;
    const bool has_reads = association->reads.PlanFor({}).consumed != 0;
    if (outcome == Outcome::kJammed || has_reads || (has_writes && !full_.contains(association))) Note(*association);
    if (!association->reads.empty()) {
      holding_.insert(association);
    } else {
      holding_.erase(association);
      if (association->down) on_consumed_(*association);
    }
  }
  if (outcome == Outcome::kJammed) return outcome;
  (unaccepted_.empty() ? accepted_step_ : unaccepted_.back().step) = terms.step;
  return outcome;
}

void Uplink::PlaceOrders() {
  for (const std::function<void()>& order : std::exchange(orders_, {})) order();
}

// It is too large, or some send queue is full. Each prefix of its parts is a doubtful commit: first all marks, then the
// writes in the order in which they were made, and last what is consumed and ended.
Uplink::Outcome Uplink::CommitInParts(const std::vector<AssociationRef>& due, const Terms& terms) {
  std::vector<Part> parts;
  for (const AssociationRef& each : due) parts.push_back({each.get()});
  if (!SubmitWithoutWrites(parts, Stage::kEarly) || !SubmitWrites(due, terms.step)) return Outcome::kJammed;
  const bool is_clean = terms.is_clean && full_.empty();
  if (!SubmitWithoutWrites(parts, is_clean ? Stage::kLastClean : Stage::kLastDoubtful)) return Outcome::kJammed;
  return is_clean == terms.is_clean ? Outcome::kAsAsked : Outcome::kDoubtful;
}

bool Uplink::SubmitWithoutWrites(std::span<const Part> parts, Stage stage) {
  const Attempt attempt = Submit(parts, stage);
  if (attempt != Attempt::kTooLarge) return attempt == Attempt::kDone;
  HITLESS_ASSERT(parts.size() > 1);
  const size_t half = parts.size() / 2;
  return SubmitWithoutWrites(parts.first(half), stage) && SubmitWithoutWrites(parts.subspan(half), stage);
}

bool Uplink::SubmitWrites(const std::vector<AssociationRef>& due, uint64_t step) {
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
    switch (Submit(parts, Stage::kEarly)) {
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
      case Attempt::kJammed:
        return false;
    }
  }
  return true;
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
Uplink::Attempt Uplink::Submit(std::span<const Part> parts, Stage stage) {
  struct Change {
    Reads::Terms terms;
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
    change.terms = {stage == Stage::kLastClean, UINT64_MAX, client::kMaxUncommittedEvents};
    for (size_t i = part.writes; i < association.dues.writes.size(); ++i) {
      change.terms.written_through = std::min(change.terms.written_through, association.dues.writes[i].step - 1);
    }
    change.plan = association.reads.PlanFor(change.terms);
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
      bytes += sends.emplace_back(ToOutgoing(association, association.dues.writes[i])).payload.size();
    }
    if (std::max(sends.size(), progress.size()) > client::kMaxSendsInCommit || bytes > client::kMaxBytesInCommit ||
        consumed > client::kMaxUncommittedEvents) {
      return Attempt::kTooLarge;
    }
  }

  std::optional<Bytes> checkpoint;
  if (committed_checkpoint_ != checkpoint_) Encoder{checkpoint.emplace()}(checkpoint_);
  if (!progress.empty() || !sends.empty() || checkpoint || has_answers_) {
    const client::Result result = client_->CommitProgress(progress, sends, checkpoint);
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
  for (size_t index = 0; index < parts.size(); ++index) {
    Association& association = *parts[index].association;
    Dues& dues = association.dues;
    Change& change = changes[index];
    for (size_t count = parts[index].writes; count > 0; --count, dues.writes.pop_front()) {
      dues.charge -= dues.writes.front().charge();
    }
    association.reads.OnCommitted(change.terms, change.plan);
    if (change.plan.consumed != 0) association.up_sequence = 0;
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

void Uplink::AbortFull() {
  for (const AssociationRef& association : std::exchange(full_, {})) {
    Dues& dues = association->dues;
    if (dues.writes.empty()) continue;
    Log("{} has not taken the program's last {} writes. Aborting the association.", association->Describe(),
        dues.writes.size());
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
  holding_.clear();
  orders_.clear();
  committed_checkpoint_.reset();
  has_output_ = has_answers_ = is_reserve_spent_ = false;
}

}  // namespace hitless::exec
