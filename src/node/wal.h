#pragma once

#include "node/context.h"
#include "node/follower.h"
#include "node/status.h"
#include "replication/wal_format.h"

namespace hitless::node {

// The follower on the local disk. Earlier segments are removed once its own snapshot is whole.
class Wal {
 public:
  Wal(Context& context, Log& log, const replication::WalName& name, replication::Position after);

  // Removes every segment: for when they are void.
  static void Erase(Context& context) { context.environment.RemoveWal(context.first_segment, context.next_segment); }

  // For a node that may have to begin a WAL in a hurry.
  static void Prepare(Context& context) { context.environment.PrepareWal(context.next_segment); }

  // The state is what its earlier segments hold.
  void OnRecovered() { has_all_revealed_ = true; }
  void RestateFirst(Unreplicated unreplicated) { follower_->RestateFirst(std::move(unreplicated)); }
  void HoldNothingUntilWhole() { mending_ = mending_ || !whole_; }
  void PauseSnapshot(AwakeTime until) { follower_->PauseSnapshot(until); }
  // For when there is no live traffic that its snapshot could delay.
  void Hurry() { follower_->feed().pacer().Tolerate(context_.config.pair.slow_wal / 4); }
  void OnSynced(uint64_t ticket);
  void OnFailed(uint64_t segment, std::string_view why);
  void EndTurn();
  // If it has failed before it could tell of the record's new home. Only a former store could still have it resumed.
  void RevokeIfItCannotMove();
  // For a try that is given up, and that only the first may outlast: otherwise they would fill the disk.
  void RemoveUnlessWhole();

  const Follower& follower() const { return *follower_; }
  // Nothing, until a WAL that has failed is whole again: recovery would fall back on the segment before the gap.
  replication::LogIndex Holds() const { return mending_ ? replication::LogIndex{} : follower_->Holds(); }
  uint64_t id() const { return name_.id; }
  uint64_t home() const { return home_; }  // that its latest batch tells
  pair::WalProgress progress() const;
  WalState state() const;
  bool awaits_sync() const { return !failed_at_ && !follower_->feed().unacknowledged().empty(); }
  // Once it has been whole, it stays so through any failure of the disk, because output waits for it.
  bool has_all_revealed() const { return has_all_revealed_; }
  size_t longest_segment() const { return longest_segment_; }  // as of a sync

 private:
  // A segment that stands alone, while earlier ones are still there.
  struct Replacement {
    uint64_t segment;
    replication::LogIndex whole_at;
  };

  bool MayRetry() const;
  void StartOver(replication::Position after);
  void BeginSegment();
  void FollowHome();
  void Write(const replication::WalBatch& batch);
  void RemoveReplacedSegments();
  void WatchSize();
  bool WorthCompacting() const;

  Context& context_;
  Log& log_;
  replication::WalName name_;
  const uint64_t began_with_ = context_.next_segment;
  bool has_all_revealed_ = false;
  size_t longest_segment_ = 0;
  std::optional<Follower> follower_;
  replication::Position durable_;
  uint64_t home_ = context_.arbiter.record() ? context_.arbiter.record()->home() : 0;
  replication::Position home_from_;     // the first batch to tell of it, if an earlier one has told of another
  std::optional<uint64_t> revocation_;  // the ticket of the marks that take that batch's place
  // Since the last start, each batch has taken the next position and the next ticket.
  replication::Position began_after_;
  uint64_t tickets_before_ = 0;
  uint64_t first_segment_ = 0;
  uint64_t segment_ = 0;
  size_t segment_size_ = 0;
  bool stands_alone_ = false;  // the current segment's snapshot is on the disk
  bool whole_ = false;         // some segment's is
  bool mending_ = false;       // from a retry, of this WAL or of one that was given up, until it is whole
  std::optional<Replacement> replacement_;
  std::optional<AwakeTime> failed_at_;
  size_t room_at_retry_ = 0;
  AwakeTime sized_at_ = kLongAgoAwake;
  size_t size_then_ = 0;
  bool draining_ = false;
  Bytes encoded_;
};

}  // namespace hitless::node
