#include "node/recovery.h"

#include <fmt/core.h>

#include "sctp/types/addresses.h"

namespace hitless::node {

void Recovery::Read(uint64_t segment, ByteView piece) {
  if (reader_ && reader_->segment() != segment) EndSegment();
  if (!reader_) reader_.emplace(segment);
  reader_->Feed(piece);
  while (const auto entry = reader_->Next()) std::visit([this](const auto& content) { Take(content); }, *entry);
}

void Recovery::Take(const replication::SegmentHeader& header) {
  DropUnreliedOn();
  const pair::WalMark begins_after{header.name.id, header.after.value};
  const bool whole = latest_ && latest_->replica->whole;
  const bool continues = whole && !damaged_ && latest_->remains.mark == begins_after;
  // A later epoch is a resumption. Its images carry the probation, but come too late for what is here already.
  if (continues && header.name.epoch != latest_->remains.epoch) {
    latest_->replica->associations.PutOnProbation();
    latest_->replica->resumptions.Add({header.name.epoch, begins_after.id, begins_after.position});
  }
  if (!continues) {
    if (latest_) {
      latest_->remains.sound = whole && !damaged_;
      earlier_.push_back(*std::move(latest_));
    }
    vouched_ = {};
    latest_ = Found{.first_segment = reader_->segment()};
    damaged_ = false;
  }
  latest_->remains = {
      .lineage = header.name.lineage, .epoch = header.name.epoch, .mark = begins_after, .home = latest_->remains.home};
  latest_->replica->lineage = header.name.lineage;
  latest_->replica->epoch = header.name.epoch;
}

void Recovery::Take(const replication::WalBatch& batch) {
  vouched_ = std::max(vouched_, batch.durable);
  misfit_ = misfit_ || !latest_->replica->Apply(batch.facts);
  if (!misfit_) latest_->remains.mark.position = batch.position.value;
  latest_->remains.home = batch.home;
}

void Recovery::EndSegment() {
  using Ending = replication::SegmentReader::Ending;
  const Ending ending = std::exchange(misfit_, false) ? Ending::kCorrupt : reader_->ending();
  if (ending == Ending::kCorrupt) {
    damaged_ = true;
    log_.Write(Severity::kAlarm, "wal_corrupt",
               fmt::format("Segment {} of the WAL is corrupt. Check the disk.", reader_->segment()));
  } else if (ending == Ending::kTorn) {
    log_.Write(Severity::kAlarm, "wal_torn",
               fmt::format("Segment {} of the WAL ends in a torn write, which is left out.", reader_->segment()));
  }
  reader_.reset();
}

// A segment that follows a gap, and never became whole, was either not yet synced or the retry after a failed write.
// No output has relied on it, so the WAL ends before the gap.
void Recovery::DropUnreliedOn() {
  if (earlier_.empty() || !earlier_.back().remains.sound || latest_->replica->whole || damaged_) return;
  const pair::WalMark end = earlier_.back().remains.mark;
  if (latest_->remains.mark.id != end.id || vouched_.value > end.position) return;
  latest_ = std::move(earlier_.back());
  earlier_.pop_back();
}

std::vector<Recovery::Found> Recovery::Finish() {
  if (reader_) EndSegment();
  DropUnreliedOn();
  if (!latest_) return {};
  latest_->remains.sound = latest_->replica->whole && !damaged_;
  if (!latest_->replica->whole) {
    log_.Write(Severity::kAlarm, "wal_incomplete", "The WAL's snapshot is not whole, so it cannot be resumed.");
  }
  while (latest_->remains.sound && !earlier_.empty() && earlier_.back().remains.lineage == latest_->remains.lineage) {
    latest_->first_segment = earlier_.back().first_segment;
    earlier_.pop_back();
  }
  for (Found& found : earlier_) found.remains.sound = false;
  earlier_.push_back(*std::move(latest_));
  return std::move(earlier_);
}

bool ShowsSingleGateway(const Replica& replica, const sctp::Config& config) {
  const sctp::TcbTable& table = replica.associations.table();
  const auto is_own = [&](const IpAddress& address) { return sctp::SideOf(config, address) == Side::kA; };
  for (size_t place = 0; place < table.size(); ++place) {
    const sctp::Tcb& tcb = table.At(place);
    if (tcb.steering.HasReached(Side::kB) || !std::ranges::all_of(tcb.local_addresses, is_own)) return false;
  }
  return table.size() > 0;
}

}  // namespace hitless::node
