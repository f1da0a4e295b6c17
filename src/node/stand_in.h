#pragma once

#include "node/wal.h"

namespace hitless::node {

// The WAL that a standby writes while its primary has given up its own, so that what is revealed is still on a disk.
// No record names it, so it can be spooled and never resumed.
//
// The standby acknowledges a batch once this has it. But the primary has nothing else to go on with, so the disk is
// waited for only for a while, and one that is bad is given up too.
class StandIn {
 public:
  // `replica` must be whole. `unsaved` is what the primary's WAL may lack of it.
  StandIn(Context& context, Replica& replica, replication::Position applied, std::optional<Unreplicated> unsaved);
  StandIn(const StandIn&) = delete;

  // In place of Replica::Apply.
  [[nodiscard]] bool Apply(replication::Position position, ByteView facts);
  // Returns when the standby must look at `settled` again.
  Instant EndTurn(Duration longest_wait);

  // What the standby may acknowledge.
  replication::Position settled() const { return settled_; }
  bool is_whole() const { return wal_ && wal_->state() == WalState::kComplete; }
  Wal* wal() { return wal_ ? &*wal_ : nullptr; }

 private:
  void Begin();
  void GiveUp();

  Context& context_;
  Log log_;
  std::optional<Wal> wal_;
  std::deque<std::pair<replication::LogIndex, replication::Position>> waiting_;
  replication::Position settled_;
  Duration rest_{};
  AwakeTime rests_until_ = kLongAgoAwake;
};

}  // namespace hitless::node
