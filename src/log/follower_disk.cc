#include "log/follower_disk.h"

namespace hitless::log {

using replication::LogIndex;

void FollowerDisk::OnReport(const link::OnDisk& report) {
  if (report.epoch != context_.membership.term().epoch) return;
  has_report_ = true;
  primary_always_ = report.always;
  local_.mates_disk() = {std::max(local_.mates_disk().holds, report.holds),
                         report.is_sound,
                         {report.wal_room, report.disk_size},
                         report.whole_but_full};
  local_.log().OnReleased(report.released);
  local_.log().replica().revealed = report.revealed;
}

void FollowerDisk::OnApplied() {
  has_applied_ = true;
  local_.SetResumable(primary_always_);
  // A primary with memory alone promises no disk, so a successor need not wait for one to have what it inherits.
  if (!primary_always_) local_.mates_disk() = {local_.log().latest()};
}

// The first snapshot begins just as the primary's output starts to wait for this node, and as the peers' packets start
// to come here. While the primary's disk is sound, those go first, though not for long.
void FollowerDisk::YieldSnapshotToLog() {
  constexpr Duration kLate = 2ms;
  constexpr Duration kLongest = 2s;
  const AwakeTime awake = context_.watch.awake();
  if (context_.load.host().link_wait < kLate || awake >= wal_began_at_ + kLongest) return;
  if (local_.wal() && !local_.wal()->is_whole() && local_.mates_disk().is_sound)
    local_.wal()->PauseSnapshot(awake + kLate);
}

bool FollowerDisk::EndTurn() {
  if (writes() && !local_.wal() && local_.log().replica().whole) {
    local_.StartWal();
    wal_began_at_ = context_.watch.awake();
  }
  YieldSnapshotToLog();
  const MatesDisk& mates = local_.mates_disk();
  local_.EndTurn({.on_mates_disk = mates.is_sound ? std::optional(mates.holds) : std::nullopt,
                  .is_awaited = false,
                  .mates_full_wal = has_report_ ? mates.whole_but_full : LogStamp{},
                  .is_follower = true});
  return local_.wal() && local_.wal()->follower().wants_turn();
}

std::optional<link::OnDisk> FollowerDisk::PollReport() {
  if (!has_report_) return std::nullopt;
  link::OnDisk report = local_.Report();
  report.released = {};
  report.revealed = {};
  return std::exchange(told_, report) == report ? std::nullopt : told_;
}

bool FollowerDisk::awaits_disk() const {
  const bool has_whole_wal = local_.wal() && local_.wal()->whole_through() > LogIndex{};
  return primary_always_ && !has_whole_wal && !local_.mates_disk().is_sound;
}

bool FollowerDisk::PollWalNeedless() {
  return !writes() && has_applied_ && local_.log().replica().whole && !std::exchange(wal_erased_, true);
}

}  // namespace hitless::log
