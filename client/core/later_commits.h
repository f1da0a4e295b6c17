#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "core/commit_report.h"
#include "mailbox/protocol.h"

namespace hitless::client {

// Brings a spool forward by the commits that living instances have reported. Their messages are left out, so the
// checkpoints and the table must be the ones that account for those.
class LaterCommits {
 public:
  struct Checkpoint {
    Bytes bytes;
    bool is_own = false;
  };

  LaterCommits() = default;
  LaterCommits(const mailbox::frame::SpoolOpened& opened, CommitReport own, std::vector<CommitReport> others);

  bool Consumed(uint64_t tags, sctp::Tsn first) const { return consumed_.HasMessage(tags, first); }
  bool WasReturned(mailbox::SpoolDigest send) const { return returned_.contains(send); }
  const Bytes& checkpoint() const { return checkpoint_; }
  // Null, if the spool's is the latest.
  const Checkpoint* CheckpointOf(uint64_t tags) const;
  // They follow the spool's table.
  const Bytes& changes() const { return changes_; }

 private:
  void TakeState(const CommitReport& report, const mailbox::SpoolSummary& summary, bool is_own);

  mailbox::ReleasedNames consumed_;
  absl::flat_hash_set<mailbox::SpoolDigest> returned_;
  Bytes checkpoint_;
  absl::flat_hash_map<uint64_t, Checkpoint> association_checkpoints_;  // by tags
  Bytes changes_;
};

}  // namespace hitless::client
