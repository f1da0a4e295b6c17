#include "log/recovery.h"

#include <fmt/core.h>

#include "log/signposts.h"

namespace hitless::log {
namespace {

void GatherNamedCommits(const replication::WalBatch& batch, Replica& replica) {
  spool::NamedCommits& commits = replica.named_commits;
  ByteView signposts = batch.signposts;
  while (const auto raw = TakeRecord(signposts)) {
    if (const auto from = DecodeRecordAs<WentOnFrom>(*raw)) replica.went_on_from = from->end;
    std::optional<CommitsNamed> named = DecodeRecordAs<CommitsNamed>(*raw);
    if (named && named->consumed.IsWellFormed())
      commits.Add({batch.epoch, batch.index.value}, std::move(named->application), std::move(named->consumed));
  }
  commits.OnRevealed(batch.revealed);
}

}  // namespace

void Recovery::Read(uint64_t segment, ByteView piece, std::optional<uint64_t> written_as) {
  if (reader_ && segment_ != segment) EndSegment();
  segment_ = segment;
  if (!reader_) reader_.emplace(written_as.value_or(segment));
  reader_->Feed(piece);
  while (const auto entry = reader_->Next()) std::visit([this](const auto& content) { Take(content); }, *entry);
  while (const auto batch = reader_->NextBehindFlaw(/*has_all=*/false)) TakeBehindFlaw(*batch);
}

void Recovery::BeginCopy(const WalEnd& end) {
  if (latest_) earlier_.push_back(*std::move(latest_));
  latest_ = Found{.remains = {.from_wal = true}, .first_segment = segment_, .end = end};
}

void Recovery::Take(const replication::SegmentHeader& header) {
  PassOverUnreliedOn();
  const bool continues = latest_ && latest_->replica->whole && !latest_->damaged && latest_->end.id == header.name.id &&
                         latest_->end.position == header.after;
  if (!continues) BeginCopy({header.name.id, header.after});
  has_header_ = true;
  latest_->salvaged.clear();  // The lineage has gone on without that torn write.
  Replica& replica = *latest_->replica;
  latest_->remains.lineage = replica.lineage = header.name.lineage;
  latest_->remains.epoch = replica.epoch = header.name.epoch;
}

void Recovery::Take(const replication::WalBatch& batch) {
  Found& found = *latest_;
  found.remains.home = batch.home;
  if (batch.has_stamp()) {
    found.relied_on |= batch.relied_on;
  } else if (!earlier_.empty()) {
    // Version 1 goes on numbering the batches of a retry, and calls none of them durable until it is whole.
    const WalEnd& before = earlier_.back().end;
    found.relied_on |= found.end.id != before.id || batch.durable > before.position;
  }
  misfit_ = misfit_ || !found.replica->Apply(batch.facts);
  if (misfit_) return TakeBehindFlaw(batch);

  LogStamp& revealed = found.replica->revealed;
  if (found.replica->whole || !batch.relied_on || revealed == LogStamp{}) revealed = batch.revealed;
  found.end.position = batch.position;
  found.end.mates_disk_size = batch.mates_disk_size;
  found.end.index = batch.has_stamp() ? batch.index : replication::LogIndex{batch.position.value};
  found.remains.reach.reset();
  if (!batch.has_stamp()) return;
  found.remains.epoch = found.replica->epoch = batch.epoch;
  found.replica->mailboxes.StampCommits(batch.index.value);
  if (!found.replica->whole) GatherNamedCommits(batch, *found.replica);
  found.remains.reach = {batch.epoch, batch.index.value};
}

void Recovery::OnDamage() {
  if (latest_) latest_->damaged = true;
}

void Recovery::BeginSalvage() {
  if (salvage_) return;
  const Replica nothing;
  salvage_.emplace(has_header_ ? *latest_->replica : nothing);
  behind_flaw_ = {};
  index_behind_flaw_.reset();
}

void Recovery::TakeBehindFlaw(const replication::WalBatch& batch) {
  BeginSalvage();
  salvage_->Take(batch);
  behind_flaw_ = {.lineage = batch.lineage, .epoch = batch.epoch};
  index_behind_flaw_ = batch.has_stamp() ? std::optional(batch.index.value) : std::nullopt;
}

// What is intact behind a torn write may have been confirmed too, if the tear is really damage to the last sync.
void Recovery::EndSalvage(bool is_corrupt) {
  BeginSalvage();
  if (listed_.lineage != Lineage{}) behind_flaw_.lineage = listed_.lineage;
  behind_flaw_.epoch = std::max(behind_flaw_.epoch, std::exchange(listed_, {}).epoch);
  const Lineage& named = behind_flaw_.lineage;
  if (!latest_ || (!has_header_ && named != Lineage{} && named != latest_->remains.lineage)) {
    PassOverUnreliedOn();
    BeginCopy({});
    latest_->remains.lineage = latest_->replica->lineage = named;
    latest_->remains.epoch = latest_->replica->epoch = behind_flaw_.epoch;
  }
  if (is_corrupt) {
    OnDamage();
    latest_->remains.epoch = std::max(latest_->remains.epoch, behind_flaw_.epoch);
    if (has_header_) salvage_->DropConsumedFrom(*latest_->replica);
    salvage_->UpdateTablesOf(*latest_->replica);
  } else {
    salvage_->KeepOnlyMessages();
  }
  Keep(salvage_->ToCopy(is_corrupt ? applications_ : std::set<std::string>()));
  if (index_behind_flaw_) latest_->salvaged.back()->mailboxes.StampCommits(*index_behind_flaw_);
  if (!may_lack_end_ && reader_->ends_with_batch_behind_flaw())
    latest_->salvaged.back()->loss_ends_at = index_behind_flaw_;
  if (!is_corrupt) latest_->salvaged.back()->loss_ends_at = 0;
  salvage_.reset();
}

void Recovery::EndSegment() {
  using Ending = replication::SegmentReader::Ending;
  while (const auto batch = reader_->NextBehindFlaw(/*has_all=*/true)) TakeBehindFlaw(*batch);
  const bool is_intact = misfit_ && reader_->ending() != Ending::kCorrupt;
  const Ending ending = std::exchange(misfit_, false) ? Ending::kCorrupt : reader_->ending();
  if (ending == Ending::kCorrupt) {
    damaged_segments_.push_back(segment_);
    const char* const what = is_intact ? "has right checksums, but facts that do not fit. A later version may have "
                                         "written it"
                                       : "is corrupt. Check the disk";
    log_.Write(Severity::kAlarm, "wal_corrupt", fmt::format("Segment {} of the WAL {}.", segment_, what));
  } else if (ending == Ending::kTorn) {
    log_.Write(Severity::kAlarm, "wal_torn",
               fmt::format("Segment {} of the WAL ends in a torn write, which is left out.", segment_));
  }
  if (ending == Ending::kCorrupt || salvage_) EndSalvage(ending == Ending::kCorrupt);
  reader_.reset();
  has_header_ = may_lack_end_ = false;
}

// A chain that never became whole, and on which no output has relied, hides nothing: the WAL ends before it. But it may
// have the last copy of a message, so it is kept for the spool.
void Recovery::PassOverUnreliedOn() {
  if (earlier_.empty() || latest_->replica->whole || latest_->damaged || latest_->relied_on) return;
  if (earlier_.back().remains.lineage == latest_->remains.lineage) std::swap(*latest_, earlier_.back());
}

void Recovery::HoldAgainst(const pair::Revealed& note) {
  if (reader_) EndSegment();
  if (!latest_ || latest_->damaged || note.lineage != latest_->remains.lineage) return;
  const std::optional<pair::LogStamp>& reach = latest_->remains.reach;
  if (!note.was_alone() || !reach || reach->epoch != note.stamp.epoch || reach >= note.stamp) return;
  Keep(Salvage(*latest_->replica).ToCopy(applications_));
}

void Recovery::Keep(std::unique_ptr<Replica> salvaged) {
  salvaged->lineage = latest_->remains.lineage;
  salvaged->epoch = latest_->remains.epoch;
  latest_->salvaged.push_back(std::move(salvaged));
}

// Only the first copy can lack a name: a later segment that has none joins the copy before it.
void Recovery::NameFirstCopy(const Lineage& presumed) {
  Found& first = earlier_.empty() ? *latest_ : earlier_.front();
  if (first.remains.lineage != Lineage{} || first.salvaged.empty() || first.replica->associations.founded()) return;
  const Lineage lineage = earlier_.empty() ? presumed : (earlier_.size() > 1 ? earlier_[1] : *latest_).remains.lineage;
  if (earlier_.empty() && lineage == Lineage{}) return latest_.reset();
  first.remains.lineage = first.replica->lineage = lineage;
  first.remains.epoch = first.replica->epoch = std::max(first.remains.epoch, lineage.first_epoch);
  for (const std::unique_ptr<Replica>& copy : first.salvaged) {
    copy->lineage = lineage;
    copy->epoch = first.remains.epoch;
  }
}

std::vector<Recovery::Found> Recovery::Finish(const Lineage& presumed) {
  if (reader_) EndSegment();
  if (latest_) NameFirstCopy(presumed);
  if (!latest_) return {};
  PassOverUnreliedOn();
  pair::Remains& remains = latest_->remains;
  remains.sound = latest_->replica->whole && !latest_->damaged;
  if (!remains.sound) remains.reach.reset();
  if (!latest_->replica->whole) {
    log_.Write(Severity::kAlarm, "wal_incomplete", "The WAL's snapshot is not whole, so it cannot be resumed.");
  }
  const uint64_t begins_with = latest_->first_segment;
  std::erase_if(earlier_, [&](const Found& found) {
    if (found.remains.lineage != remains.lineage) return false;
    latest_->first_segment = std::min(latest_->first_segment, found.first_segment);
    remains.epoch = std::max(remains.epoch, found.remains.epoch);
    return remains.sound && found.first_segment < begins_with;
  });
  earlier_.push_back(*std::move(latest_));
  return std::move(earlier_);
}

}  // namespace hitless::log
