#include "log/local_log.h"

namespace hitless::log {

LocalLog::LocalLog(Context& context, Replica& replica, const std::optional<WalEnd>& recovered)
    : context_(context), log_(replica, recovered ? recovered->index : Log::kInherited), recovered_(recovered) {
  if (recovered) context_.mates_disk_size = recovered->mates_disk_size;
}

bool LocalLog::Follow(const link::Facts& batch, EarlierCopies earlier) {
  if (reader_.Follow(batch.facts, batch.index, earlier)) return true;
  wal_.reset();
  return false;
}

// The mate's disk may have facts that never reached us. Their indexes are about to be used again.
void LocalLog::Lead(const pair::Record& term) {
  Replica& replica = log_.replica();
  if (replica.lineage == term.lineage) replica.went_on_from = {replica.epoch, log_.latest().value};
  replica.lineage = term.lineage;
  replica.epoch = term.epoch;
  mates_disk_.holds = std::min(mates_disk_.holds, log_.latest());
  mates_disk_.whole_but_full = {};
  log_.BeginEpoch();
  resumable_ = context_.config.pair.wal_always;
}

void LocalLog::Resume() {
  mates_disk_ = {};
  if (recovered_) wal_.emplace(context_, log_, std::exchange(recovered_, std::nullopt));
}

void LocalLog::EraseWal(Permit permit) {
  wal_.reset();
  Wal::Erase(context_, permit);
}

size_t LocalLog::EndTurn(Wal::Relief relief, bool is_sole) {
  log_.EndTurn();
  const pair::Revealed& note = context_.revealed.note();
  Replica& replica = log_.replica();
  if (note.lineage == replica.lineage && note.stamp.index != 0)
    replica.revealed = std::max(replica.revealed, note.stamp);
  if (mates_disk_.room.at_most != SIZE_MAX) context_.mates_disk_size = mates_disk_.room.at_most;
  if (!wal_) return 0;
  wal_->SetSole(is_sole);
  relief.mates_disk_reached = std::min(mates_disk_.holds, log_.latest());
  return wal_->EndTurn(relief);
}

link::OnDisk LocalLog::Report() const {
  return {.epoch = context_.membership.term().epoch,
          .holds = wal_ ? wal_->Holds() : replication::LogIndex{},
          .is_sound = wal_ && wal_->is_whole() && wal_->keeps_up(),
          .always = context_.config.pair.wal_always,
          .released = log_.released(),
          .wal_room = context_.wal_room,
          .disk_size = context_.disk_size(),
          .revealed = log_.replica().revealed,
          .whole_but_full = wal_ ? wal_->whole_but_full() : LogStamp{}};
}

// Either machine may have to go on alone, so the smaller disk counts, even while it is away. But other files that fill
// one disk are a single fault, which must close no window while the other disk carries the log.
DiskRoom LocalLog::room() const {
  const pair::Config& pair = context_.config.pair;
  if (pair.wal_optional || (pair.single && !pair.wal_always)) return {};
  DiskRoom room{wal_ || pair.wal_always ? context_.wal_room : SIZE_MAX, context_.disk_size()};
  if (context_.mate.alive() && mates_disk_.is_sound) room.now = std::max(room.now, mates_disk_.room.now);
  if (!pair.single) room.at_most = std::min(room.at_most, context_.mates_disk_size);
  return room;
}

std::optional<pair::LogStamp> LocalLog::stamp() const {
  if (!log_.replica().whole) return std::nullopt;
  return pair::LogStamp{log_.replica().epoch, log_.latest().value};
}

}  // namespace hitless::log
