#pragma once

#include "node/local_log.h"

namespace hitless::node {

// A follower's part in the commit rule, for one epoch. It writes the log from when its copy is whole, tells the primary
// how far that is synced, and keeps what the primary says of its own disk. It never delays an acknowledgement.
//
// A primary of version 1 knows nothing of this. It speaks in positions of the link, and when it has given up its disk
// it takes an acknowledgement to mean that ours has the batch.
class FollowerDisk {
 public:
  FollowerDisk(Context& context, LocalLog& local) : context_(context), local_(local) {}

  void OnReport(const link::OnDisk& report);
  void OnSaved(const link::Saved& saved);
  // The batch at `position` has been applied.
  void OnApplied(replication::Position position);
  // Returns whether it has more to write at once.
  bool EndTurn();
  // What the primary has yet to hear on this connection.
  std::optional<link::OnDisk> PollReport();
  void OnConnected() { told_.reset(); }

  // What may be acknowledged.
  replication::Position settled() const;
  // The primary means every message to be on a disk, but neither machine's WAL is known to be whole.
  bool awaits_disk() const;
  // With memory alone: true once, when a WAL that this node wrote earlier is no longer needed.
  bool PollWalNeedless();
  bool writes() const { return context_.config.pair.wal_always || primary_always_; }

 private:
  void ReadSaved();

  Context& context_;
  LocalLog& local_;
  replication::Position applied_;
  bool primary_always_ = false;
  bool has_report_ = false;
  std::optional<link::Saved> saved_;
  std::optional<link::OnDisk> told_;
  bool wal_erased_ = false;
};

}  // namespace hitless::node
