#pragma once

#include "log/batch_reader.h"
#include "log/disk_budget.h"
#include "log/wal.h"

namespace hitless::log {

// What a node has last heard of the other machine's disk.
struct MatesDisk {
  replication::LogIndex holds;  // Output may rely on it for the log up to there.
  bool is_sound = false;        // Its WAL is whole, and keeps up.
  DiskRoom room;
  LogStamp whole_but_full;  // as in link::OnDisk, and only in the epoch of that report
};

// One copy's log, and the WAL that takes it to this machine's disk. Both run on through every change of role, so a
// successor has nothing to write before it serves. A primary records facts in it, and a follower applies its primary's.
class LocalLog {
 public:
  // `recovered` is where the WAL ends that `replica` was read from, if it was.
  LocalLog(Context& context, Replica& replica, const std::optional<WalEnd>& recovered = std::nullopt);
  LocalLog(const LocalLog&) = delete;

  // Applies a batch of the primary's log, as Replica::Apply does. The WAL ends before a batch that does not fit.
  [[nodiscard]] bool Follow(const link::Facts& batch, EarlierCopies earlier);
  // The node becomes the primary of `term`.
  void Lead(const pair::Record& term);
  // After Lead, if nobody has served this copy for a while.
  void Resume();

  // Whether the primary's output waits for a disk in this epoch, whatever happens to its standby.
  void SetResumable(bool resumable) { resumable_ = resumable; }
  void StartWal() { wal_.emplace(context_, log_, std::nullopt); }
  void EraseWal(Permit permit);
  // Hands the turn's facts to the WAL, and returns their size. `is_sole` if no other disk takes them.
  size_t EndTurn(Wal::Relief relief, bool is_sole = false);

  Log& log() { return log_; }
  const Log& log() const { return log_; }
  Wal* wal() { return wal_ ? &*wal_ : nullptr; }
  const Wal* wal() const { return wal_ ? &*wal_ : nullptr; }
  MatesDisk& mates_disk() { return mates_disk_; }
  const MatesDisk& mates_disk() const { return mates_disk_; }
  bool is_as_recovered() const { return recovered_.has_value(); }
  DiskRoom room() const;  // of the pair
  // For the mate.
  link::OnDisk Report() const;
  // Of the copy in memory, which has at least what the disk has.
  std::optional<pair::LogStamp> stamp() const;
  // The same, if that copy could be resumed.
  std::optional<pair::LogStamp> reach() const { return resumable_ ? stamp() : std::nullopt; }

 private:
  Context& context_;
  Log log_;
  BatchReader reader_{log_, std::bind_front(&Environment::RunTogether, &context_.environment)};
  std::optional<WalEnd> recovered_;  // until the copy is resumed
  std::optional<Wal> wal_;
  MatesDisk mates_disk_;
  bool resumable_ = false;
};

}  // namespace hitless::log
