#include "node/recovery.h"

#include <fmt/core.h>

namespace hitless::node {

void Recovery::Read(uint64_t segment, ByteView piece, std::optional<uint64_t> written_as) {
  if (reader_ && segment_ != segment) EndSegment();
  segment_ = segment;
  if (!reader_) reader_.emplace(written_as.value_or(segment));
  reader_->Feed(piece);
  while (const auto entry = reader_->Next()) std::visit([this](const auto& content) { Take(content); }, *entry);
}

void Recovery::Take(const replication::SegmentHeader& header) {
  PassOverUnreliedOn();
  const bool continues = latest_ && latest_->replica->whole && !latest_->damaged && latest_->end.id == header.name.id &&
                         latest_->end.position == header.after;
  if (!continues) {
    if (latest_) earlier_.push_back(*std::move(latest_));
    latest_ = Found{.remains = {.from_wal = true}, .first_segment = segment_, .end = {header.name.id, header.after}};
  }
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
  if (misfit_) return;

  found.end.position = batch.position;
  found.end.index = batch.has_stamp() ? batch.index : replication::LogIndex{batch.position.value};
  found.remains.reach.reset();
  if (!batch.has_stamp()) return;
  found.remains.epoch = found.replica->epoch = batch.epoch;
  found.remains.reach = {batch.epoch, batch.index.value};
}

void Recovery::OnDamage() {
  if (latest_) latest_->damaged = true;
}

void Recovery::EndSegment() {
  using Ending = replication::SegmentReader::Ending;
  const Ending ending = std::exchange(misfit_, false) ? Ending::kCorrupt : reader_->ending();
  if (ending == Ending::kCorrupt) {
    OnDamage();
    log_.Write(Severity::kAlarm, "wal_corrupt",
               fmt::format("Segment {} of the WAL is corrupt. Check the disk.", segment_));
  } else if (ending == Ending::kTorn) {
    log_.Write(Severity::kAlarm, "wal_torn",
               fmt::format("Segment {} of the WAL ends in a torn write, which is left out.", segment_));
  }
  reader_.reset();
}

// A chain that never became whole, and on which no output has relied, hides nothing: the WAL ends before it. But it may
// have the last copy of a message, so it is kept for the spool.
void Recovery::PassOverUnreliedOn() {
  if (earlier_.empty() || latest_->replica->whole || latest_->damaged || latest_->relied_on) return;
  if (earlier_.back().remains.lineage == latest_->remains.lineage) std::swap(*latest_, earlier_.back());
}

std::vector<Recovery::Found> Recovery::Finish() {
  if (reader_) EndSegment();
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

}  // namespace hitless::node
