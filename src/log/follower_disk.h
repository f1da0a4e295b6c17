#pragma once

#include "log/local_log.h"

namespace hitless::log {

// A follower's part in the commit rule, for one epoch. It writes the log from when its copy is whole, tells the primary
// how far that is synced, and keeps what the primary says of its own disk. It never delays an acknowledgement.
class FollowerDisk {
 public:
  FollowerDisk(Context& context, LocalLog& local) : context_(context), local_(local) {}

  void OnReport(const link::OnDisk& report);
  void OnApplied();  // a batch
  // Returns whether it has more to write at once.
  bool EndTurn();
  // What the primary has yet to hear on this connection.
  std::optional<link::OnDisk> PollReport();
  void OnConnected() { told_.reset(); }

  // The primary means every message to be on a disk, but neither machine's WAL is known to be whole.
  bool awaits_disk() const;
  // With memory alone: true once, when a WAL that this node wrote earlier is no longer needed.
  bool PollWalNeedless();
  bool writes() const { return context_.config.pair.wal_always || primary_always_; }

 private:
  void YieldSnapshotToLog();

  Context& context_;
  LocalLog& local_;
  bool has_applied_ = false;
  bool primary_always_ = false;
  AwakeTime wal_began_at_ = kLongAgoAwake;
  bool has_report_ = false;
  std::optional<link::OnDisk> told_;
  bool wal_erased_ = false;
};

}  // namespace hitless::log
