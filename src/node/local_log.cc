#include "node/local_log.h"

namespace hitless::node {

LocalLog::LocalLog(Context& context, Replica& replica, const std::optional<WalEnd>& recovered)
    : context_(context), log_(replica, recovered ? recovered->index : Log::kInherited), recovered_(recovered) {}

// A primary of version 1 tells no index, so its batches are only counted. No other log can be compared with that.
bool LocalLog::Follow(const link::Facts& batch, EarlierCopies earlier) {
  const bool has_index = batch.index != replication::LogIndex{};
  comparable_ = has_index;
  if (log_.Follow(batch.facts, has_index ? batch.index : log_.latest().next(), earlier)) return true;
  wal_.reset();
  return false;
}

// The mate's disk may have facts that never reached us. Their indexes are about to be used again.
void LocalLog::Lead(const pair::Record& term) {
  Replica& replica = log_.replica();
  replica.lineage = term.lineage;
  replica.epoch = term.epoch;
  mates_disk_.holds = std::min(mates_disk_.holds, log_.latest());
  log_.BeginEpoch();
  comparable_ = true;
}

void LocalLog::Resume() {
  mates_disk_ = {};
  if (recovered_) wal_.emplace(context_, log_, std::exchange(recovered_, std::nullopt));
}

void LocalLog::EraseWal() {
  wal_.reset();
  Wal::Erase(context_);
}

size_t LocalLog::EndTurn(Wal::Relief relief, uint64_t sole) {
  log_.EndTurn();
  if (!wal_) return 0;
  wal_->SetTerms(sole, comparable_);
  relief.mates_disk_reached = std::min(mates_disk_.holds, log_.latest());
  return wal_->EndTurn(relief);
}

link::OnDisk LocalLog::Report() const {
  return {.epoch = context_.membership.term().epoch,
          .holds = wal_ ? wal_->Holds() : replication::LogIndex{},
          .is_sound = wal_ && wal_->is_whole() && wal_->keeps_up(),
          .always = context_.config.pair.wal_always,
          .released = log_.released()};
}

std::optional<pair::LogStamp> LocalLog::reach() const {
  if (!log_.replica().whole || !comparable_) return std::nullopt;
  return pair::LogStamp{log_.replica().epoch, log_.latest().value};
}

}  // namespace hitless::node
