#include "node/recovery.h"

#include <fmt/core.h>

namespace hitless::node {

void Recovery::Read(uint64_t segment, ByteView piece) {
  if (reader_ && reader_->segment() != segment) EndSegment();
  if (!reader_) reader_.emplace(segment);
  reader_->Feed(piece);
  while (const auto entry = reader_->Next()) std::visit([this](const auto& content) { Take(content); }, *entry);
}

void Recovery::Take(const replication::SegmentHeader& header) {
  const pair::JournalMark begins_after{header.name.id, header.after.value};
  const bool whole = latest_ && latest_->replica->whole;
  const bool continues = whole && !damaged_ && latest_->remains.mark == begins_after;
  if (!continues) {
    if (whole) fallback_ = std::move(latest_);
    latest_ = Found{};
    damaged_ = false;
  }
  latest_->remains = {.lineage = header.name.lineage, .epoch = header.name.epoch, .mark = begins_after};
}

void Recovery::Take(const replication::JournalBatch& batch) {
  misfit_ = misfit_ || !latest_->replica->Apply(batch.facts);
  if (!misfit_) latest_->remains.mark.position = batch.position.value;
}

void Recovery::EndSegment() {
  using Ending = replication::SegmentReader::Ending;
  const Ending ending = std::exchange(misfit_, false) ? Ending::kCorrupt : reader_->ending();
  if (ending == Ending::kCorrupt) {
    damaged_ = true;
    log_.Write(Severity::kAlarm, "journal_corrupt",
               fmt::format("Segment {} of the journal is corrupt. Check the disk.", reader_->segment()));
  } else if (ending == Ending::kTorn) {
    log_.Write(Severity::kAlarm, "journal_torn",
               fmt::format("Segment {} of the journal ends in a torn write, which is left out.", reader_->segment()));
  }
  reader_.reset();
}

std::optional<Recovery::Found> Recovery::Finish() {
  if (reader_) EndSegment();
  if (!latest_) return std::nullopt;
  latest_->remains.sound = latest_->replica->whole && !damaged_;
  if (!latest_->replica->whole) {
    log_.Write(Severity::kAlarm, "journal_incomplete", "The journal's snapshot is not whole, so it cannot be resumed.");
    if (fallback_ && fallback_->remains.lineage == latest_->remains.lineage) return std::move(fallback_);
  }
  return std::move(latest_);
}

}  // namespace hitless::node
