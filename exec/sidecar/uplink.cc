#include "sidecar/uplink.h"

#include "base/codec.h"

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
  return !dues.writes.empty() || !dues.consumed.empty() || dues.transcript_changed ||
         dues.ending != Dues::Ending::kNone;
}

}  // namespace

void Uplink::Note(Association& association) {
  Dues& dues = association.dues;
  if (association.up.association == 0) return;  // They will go to the association that takes its place.
  const bool pressing = !dues.writes.empty() || dues.ending != Dues::Ending::kNone;
  urgent_ = urgent_ || (pressing && (full_.empty() || !full_.contains(association.shared_from_this())));
  if (!std::exchange(dues.listed, true)) listed_.push_back(association.shared_from_this());
}

void Uplink::Retry() {
  for (const AssociationRef& association : std::exchange(full_, {})) Note(*association);
}

Instant Uplink::Flush(Instant now, const Will& will) {
  if (listed_.empty() && !has_answers_ && committed_will_ == will) return kNever;
  waiting_since_ = std::min(waiting_since_, now);
  if (!urgent_ && now < waiting_since_ + kReadsWait) return waiting_since_ + kReadsWait;

  const std::vector<AssociationRef> due = std::exchange(listed_, {});
  bool jammed = false;  // The library takes nothing at all.
  if (!Commit(due, /*with_writes=*/true, will)) {
    jammed = !Commit(due, /*with_writes=*/false, will);
    for (const AssociationRef& association : due) {
      if (jammed || association->dues.writes.empty()) continue;
      if (!Commit({&association, 1}, /*with_writes=*/true, will)) full_.insert(association);
    }
  }
  urgent_ = false;
  waiting_since_ = kNever;
  for (const AssociationRef& association : due) {
    association->dues.listed = false;
    End(*association);
    if (IsOwing(association->dues) && (jammed || !full_.contains(association))) Note(*association);
  }
  Prune();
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
  size_t bytes = dues.transcript_changed ? Transcript::kMaxSize : 0;
  for (; with_writes && !full && share.writes < std::min(dues.writes.size(), client::kMaxSendsInCommit);
       ++share.writes) {
    if (bytes + dues.writes[share.writes].payload.size() > client::kMaxBytesInCommit) break;
    bytes += dues.writes[share.writes].payload.size();
  }
  if (batch.sends.size() + share.writes > client::kMaxSendsInCommit ||
      batch.bytes + bytes > client::kMaxBytesInCommit || batch.shares.size() == client::kMaxSendsInCommit) {
    return false;
  }
  // The transcript has seen all the writes, and the reads that they answer. Those go with the last of them.
  const bool withheld = dues.transcript_changed && share.writes < dues.writes.size();
  const size_t reads = withheld ? 0 : dues.consumed.size();
  share.reads = std::min(reads, client::kMaxUncommittedEvents - batch.reads);
  share.transcript = dues.transcript_changed && !withheld;
  batch.shares.push_back(share);
  batch.bytes += bytes;
  batch.reads += share.reads;
  for (size_t i = 0; i < share.writes; ++i) batch.sends.push_back(ToOutgoing(association, dues.writes[i]));
  if (share.reads == 0 && !share.transcript) return reads == 0;
  client::Progress& progress = batch.progress.emplace_back(client::Progress{association.up.association});
  if (share.reads != 0) progress.through = dues.consumed[share.reads - 1];
  if (share.transcript) progress.checkpoint = batch.checkpoints.emplace_back(association.transcript.Save());
  return share.reads == reads;
}

bool Uplink::Submit(const Batch& batch, const Will& will) {
  std::optional<Bytes> checkpoint;
  if (committed_will_ != will) Encoder{checkpoint.emplace()}(will);
  if (batch.progress.empty() && batch.sends.empty() && !checkpoint && !has_answers_) return true;
  const client::Result result = client_->CommitProgress(batch.progress, batch.sends, checkpoint);
  if (!result) return false;
  unaccepted_.emplace_back(result.ticket, batch.sends.size());
  if (checkpoint) committed_will_ = will;
  has_answers_ = false;
  for (const Batch::Share& share : batch.shares) {
    Dues& dues = share.association->dues;
    for (size_t count = share.writes; count > 0; --count, dues.writes.pop_front())
      dues.charge -= dues.writes.front().charge();
    dues.consumed.erase(dues.consumed.begin(), dues.consumed.begin() + static_cast<ptrdiff_t>(share.reads));
    dues.transcript_changed = dues.transcript_changed && !share.transcript;
  }
  return true;
}

void Uplink::End(Association& association) {
  Dues& dues = association.dues;
  const bool abort = dues.ending == Dues::Ending::kAbort;
  if (dues.ending == Dues::Ending::kNone || (!abort && !dues.writes.empty())) return;
  const client::Association id = association.up.association;
  const client::Result result = abort ? client_->Abort(id) : client_->Shutdown(id);
  if (result.status != client::Status::kQueueFull) dues.ending = Dues::Ending::kNone;
  if (result) unaccepted_.emplace_back(result.ticket, 0);
}

void Uplink::Prune() {
  while (!unaccepted_.empty() && client_->AwaitAcceptance(unaccepted_.front().first, 0s) == client::Status::kOk) {
    unaccepted_.pop_front();
  }
}

bool Uplink::is_settled(const Will& will) {
  Prune();
  return listed_.empty() && full_.empty() && committed_will_ == will && unaccepted_.empty();
}

void Uplink::WriteOff() {
  Prune();
  Retry();
  for (const auto& [ticket, writes] : std::exchange(unaccepted_, {})) counters_.writes_lost += writes;
  for (const AssociationRef& association : std::exchange(listed_, {})) {
    counters_.writes_lost += std::exchange(association->dues, {}).writes.size();
  }
  committed_will_.reset();
  urgent_ = has_answers_ = false;
}

}  // namespace hitless::exec
