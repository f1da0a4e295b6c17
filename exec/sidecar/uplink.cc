#include "sidecar/uplink.h"

#include "base/codec.h"
#include "sidecar/socket.h"

namespace hitless::exec {
namespace {

static_assert(Transcript::kMaxSize <= client::kMaxAssociationCheckpointSize);

// A read waits this long for a write to be committed with, which would make the two one step.
constexpr Duration kReadsWait = 5ms;

client::Outgoing ToOutgoing(const Association& association, const Write& write) {
  return {.association = association.up.association,
          .payload = write.payload,
          .stream = write.info.sinfo_stream,
          .payload_protocol = ntohl(write.info.sinfo_ppid),
          .unordered = (write.info.sinfo_flags & SCTP_UNORDERED) != 0,
          .context = write.info.sinfo_context};
}

bool IsOwing(const Dues& dues) {
  return !dues.writes.empty() || !dues.consumed.empty() || dues.transcript_changed || dues.ending != Ending::kNone;
}

Parting PartingOf(const Association& association) {
  const Parting& recorded = association.transcript.parting();
  if (association.dues.ending == Ending::kNone) return recorded;
  const bool closed =
      association.state == Association::State::kDetached && association.unread == Association::Unread::kDiscarded;
  return {std::max(recorded.ending, association.dues.ending), recorded.closed || closed};
}

// The checkpoint for a commit with that many of the writes, if it needs one. A request whose answer is not among them
// stays unanswered in it, so a successor is given it again.
std::optional<Transcript> TranscriptAfter(const Association& association, size_t writes) {
  const Dues& dues = association.dues;
  std::optional<Transcript> transcript;
  const auto changed = [&]() -> Transcript& {
    return transcript ? *transcript : transcript.emplace(association.transcript);
  };
  if (dues.transcript_changed) changed();
  for (size_t i = 0; i < writes; ++i) {
    const Write& write = dues.writes[i];
    if (write.opening == Protocol::kNone) continue;
    changed().Observe(write.opening, Party::kProgram, write.payload, ntohl(write.info.sinfo_ppid),
                      write.info.sinfo_stream);
  }
  const bool lacks_writes =
      std::ranges::any_of(dues.writes.begin() + static_cast<ptrdiff_t>(writes), dues.writes.end(), &Write::early);
  if (lacks_writes != association.transcript.lacks_writes()) changed().SetLacksWrites(lacks_writes);
  const bool ends_now = writes == dues.writes.size() || dues.ending == Ending::kAbort;
  if (ends_now && PartingOf(association) != association.transcript.parting()) changed().Part(PartingOf(association));
  return transcript;
}

}  // namespace

void Uplink::Note(Association& association) {
  Dues& dues = association.dues;
  if (association.up.association == 0) return;       // They will go to the association that takes its place.
  if (association.lost && association.down) return;  // No gateway knows of it.
  const bool pressing = !dues.writes.empty() || dues.ending != Ending::kNone;
  urgent_ = urgent_ || (pressing && (full_.empty() || !full_.contains(association.shared_from_this())));
  if (!std::exchange(dues.listed, true)) listed_.push_back(association.shared_from_this());
}

void Uplink::Retry() {
  for (const AssociationRef& association : std::exchange(full_, {})) Note(*association);
}

Instant Uplink::Flush(Instant now, const Will& will) {
  Prune();
  if (listed_.empty() && !has_answers_ && committed_will_ == will) return kNever;
  waiting_since_ = std::min(waiting_since_, now);
  if (!urgent_ && now < waiting_since_ + kReadsWait) return waiting_since_ + kReadsWait;

  const std::vector<AssociationRef> due = std::exchange(listed_, {});
  bool jammed = false;  // The library takes nothing at all.
  if (!Commit(due, /*with_writes=*/true, will)) {
    jammed = !Commit(due, /*with_writes=*/false, will);
    for (const AssociationRef& association : due) {
      if (jammed || association->dues.writes.empty()) continue;
      if (!Commit({&association, 1}, /*with_writes=*/true, will)) Refuse(*association);
    }
  }
  urgent_ = false;
  waiting_since_ = kNever;
  for (const AssociationRef& association : due) {
    association->dues.listed = false;
    End(*association);
    if (IsOwing(association->dues) && (jammed || !full_.contains(association))) Note(*association);
  }
  urgent_ = urgent_ && !jammed;
  return urgent_ ? now : jammed || !listed_.empty() ? now + kReadsWait : kNever;
}

// With writes, it is one commit: it returns false, having done nothing, if that is too much or some association's queue
// is full. Without, it takes as many commits as are needed.
bool Uplink::Commit(std::span<const AssociationRef> associations, bool with_writes, const Will& will) {
  Batch batch;
  for (const AssociationRef& association : associations) {
    while (!Add(batch, *association, with_writes)) {
      if (with_writes || !Submit(std::exchange(batch, {}), will)) return false;
    }
  }
  return Submit(batch, will);
}

// Returns false if something had to be left out that an empty batch would have room for.
bool Uplink::Add(Batch& batch, Association& association, bool with_writes) const {
  const Dues& dues = association.dues;
  const bool full = !full_.empty() && full_.contains(association.shared_from_this());
  Batch::Share share{&association};
  size_t bytes = 0;
  for (; with_writes && !full && share.writes < std::min(dues.writes.size(), client::kMaxSendsInCommit);
       ++share.writes) {
    if (bytes + dues.writes[share.writes].payload.size() > client::kMaxBytesInCommit - Transcript::kMaxSize) break;
    bytes += dues.writes[share.writes].payload.size();
  }
  share.transcript = TranscriptAfter(association, share.writes);
  bytes += share.transcript ? Transcript::kMaxSize : 0;
  if (batch.sends.size() + share.writes > client::kMaxSendsInCommit ||
      batch.bytes + bytes > client::kMaxBytesInCommit || batch.shares.size() == client::kMaxSendsInCommit) {
    return false;
  }
  const size_t reads = dues.consumed.size();
  share.reads = std::min(reads, client::kMaxUncommittedEvents - batch.reads);
  batch.shares.push_back(share);
  batch.bytes += bytes;
  batch.reads += share.reads;
  for (size_t i = 0; i < share.writes; ++i) batch.sends.push_back(ToOutgoing(association, dues.writes[i]));
  if (share.reads == 0 && !share.transcript) return reads == 0;
  client::Progress& progress = batch.progress.emplace_back(client::Progress{association.up.association});
  if (share.reads != 0) progress.through = dues.consumed[share.reads - 1];
  if (share.transcript) progress.checkpoint = batch.checkpoints.emplace_back(share.transcript->Save());
  return share.reads == reads;
}

bool Uplink::Submit(const Batch& batch, const Will& will) {
  std::optional<Bytes> checkpoint;
  if (committed_will_ != will) Encoder{checkpoint.emplace()}(will);
  if (batch.progress.empty() && batch.sends.empty() && !checkpoint && !has_answers_) return true;
  const client::Result result = client_->CommitProgress(batch.progress, batch.sends, checkpoint);
  if (!result) return false;
  Unaccepted& commit = unaccepted_.emplace_back(Unaccepted{result.ticket, batch.sends.size()});
  if (checkpoint) committed_will_ = will;
  has_answers_ = false;
  for (const Batch::Share& share : batch.shares) {
    Association& association = *share.association;
    Dues& dues = association.dues;
    const size_t receipts_before = commit.receipts.size();
    for (size_t count = share.writes; count > 0; --count, dues.writes.pop_front()) {
      dues.charge -= dues.writes.front().charge();
      unanswered_.OnWritten(dues.writes.front().errand);
      association.unanswered.OnWritten(dues.writes.front().errand);
      if (dues.writes.front().receipt) commit.receipts.push_back(dues.writes.front().receipt);
    }
    // A socket that polls writable must take the next write. But one full association does not fill a one-to-many one.
    const bool alone = association.socket && association.socket->style != Socket::Style::kOneToMany;
    if (alone && commit.receipts.size() > receipts_before && !client_->HasRoom(association.up.association)) {
      on_congested_(association);
    }
    dues.consumed.erase(dues.consumed.begin(), dues.consumed.begin() + static_cast<ptrdiff_t>(share.reads));
    if (share.transcript) association.transcript = *share.transcript;
    dues.transcript_changed = false;
  }
  return true;
}

// The gateway has no room. A sender that still waits takes its write back, and the other writes wait here.
void Uplink::Refuse(Association& association) {
  Dues& dues = association.dues;
  const auto is_awaited = [](const Write& write) {
    return write.receipt && (write.info.sinfo_flags & SCTP_SENDALL) == 0;
  };
  if (std::ranges::any_of(dues.writes, is_awaited)) on_congested_(association);
  counters_.messages_written -= std::erase_if(dues.writes, [&](const Write& write) {
    if (!is_awaited(write)) return false;
    write.Fail(EAGAIN);
    dues.charge -= write.charge();
    return true;
  });
  if (!dues.writes.empty()) full_.insert(association.shared_from_this());
}

void Uplink::AbortFull() {
  for (const AssociationRef& association : std::exchange(full_, {})) {
    Dues& dues = association->dues;
    if (dues.writes.empty()) continue;
    Log("{} port {} has not taken the program's last {} writes. Aborting the association.",
        association->peers.front().ToString(), association->up.peer_port, dues.writes.size());
    counters_.sends_failed += dues.writes.size();
    for (const Write& write : std::exchange(dues.writes, {})) write.Fail(ECONNABORTED);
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

void Uplink::Unaccepted::Fail() const {
  for (const std::shared_ptr<Receipt>& receipt : receipts) receipt->Fail(ECONNRESET);
}

void Uplink::Prune() {
  for (; !unaccepted_.empty(); unaccepted_.pop_front()) {
    Unaccepted& oldest = unaccepted_.front();
    const client::Status status = client_->AwaitAcceptance(oldest.ticket, 0s);
    if (status == client::Status::kOk) continue;
    if (status == client::Status::kTimedOut) return;
    oldest.Fail();  // It stays to be written off, but its senders need not wait for that.
    return oldest.receipts.clear();
  }
}

bool Uplink::has_senders_waiting() const {
  return std::ranges::any_of(unaccepted_, [](const Unaccepted& commit) { return !commit.receipts.empty(); });
}

bool Uplink::is_settled(const Will& will) {
  Prune();
  return listed_.empty() && full_.empty() && committed_will_ == will && unaccepted_.empty();
}

void Uplink::WriteOff() {
  Prune();
  Retry();
  for (const Unaccepted& commit : std::exchange(unaccepted_, {})) {
    counters_.writes_lost += commit.writes;
    commit.Fail();
  }
  for (const AssociationRef& association : std::exchange(listed_, {})) {
    counters_.writes_lost += association->dues.writes.size();
    for (const Write& write : std::exchange(association->dues, {}).writes) write.Fail(ECONNRESET);
  }
  committed_will_.reset();
  unanswered_ = {};
  urgent_ = has_answers_ = false;
}

}  // namespace hitless::exec
