#pragma once

#include <deque>

#include "base/removal.h"
#include "log/context.h"
#include "log/follower.h"
#include "log/snapshot_room.h"
#include "log/unsaved_facts.h"
#include "log/wal_state.h"
#include "replication/wal_format.h"

namespace hitless::log {

// Where a whole WAL ends that was read from the disk.
struct WalEnd {
  uint64_t id = 0;  // of its segments
  replication::Position position;
  replication::LogIndex index;
  uint64_t mates_disk_size = UINT64_MAX;  // as in its last batch
};

// The follower on the local disk. It lasts as long as the copy that it describes, through every change of role.
//
// It writes a *chain* of segments without a gap. A chain is whole once its first snapshot is on the disk, and earlier
// segments are removed then. A disk that falls behind keeps its queue and catches up. The WAL stops, and later
// begins a new chain, only after a failure, or if that is the quicker way.
//
// Output may rely on a chain that is still filling, once it has all that the mate's disk lacks. So a new chain begins
// with the facts that neither disk has, and the rest of the snapshot holds up nothing.
//
//   filling ---> whole
//     ^ |          |
//     | v          |
//   stopped <------+
class Wal {
 public:
  // What it can leave to others.
  struct Relief {
    std::optional<replication::LogIndex> on_mates_disk;  // if that is whole, and keeps up
    bool is_awaited = true;                              // Output may be waiting for this disk.
    replication::LogIndex mates_disk_reached;            // even if it has since failed, or its machine
    LogStamp mates_full_wal;                             // if that disk counts: see link::OnDisk::whole_but_full
    bool is_follower = false;

    bool is_needed() const { return is_awaited && !on_mates_disk; }  // No other disk takes the log.
  };

  // With `recovered`, it continues the chain that the log's state was read from.
  Wal(Context& context, Log& log, const std::optional<WalEnd>& recovered);

  // The only way in which segments leave the disk.
  static void Remove(Context& context, uint64_t first, uint64_t end, Permit) {
    context.environment.RemoveWal(first, end);
  }
  static void Erase(Context& context, Permit permit) {
    Remove(context, context.first_segment, context.next_segment, permit);
    context.wal_stamps = {};
  }

  // For the batches from now on: see replication::WalAppend.
  void SetSole(bool is_sole) { is_sole_ = is_sole; }
  // Something else keeps what the log had when this chain began. So from its next batch on, the chain counts although
  // it is still filling. That batch says so, which forbids the resumption of any shorter log.
  void RelyOnFilling();
  void RestateFirst(Unreplicated unreplicated) { follower_->RestateFirst(std::move(unreplicated)); }
  void PauseSnapshot(AwakeTime until) { follower_->PauseSnapshot(until); }
  // The node is stopping, so there is no live traffic that the snapshot could delay.
  void Hurry() { is_saving_ = true; }

  // If the mate's disk has a whole WAL that is later than this one.
  std::optional<Permit> PermitBy(const Relief& relief) const;

  void OnSynced(uint64_t ticket);
  // The disk no longer has what it had synced. OnFailed follows.
  void OnLost(uint64_t segment);
  void OnFailed(uint64_t segment, std::string_view why);
  // Returns the size of the turn's batch.
  size_t EndTurn(const Relief& relief);

  const Follower& follower() const { return *follower_; }
  // Output may rely on this disk for the log up to there.
  replication::LogIndex Holds() const { return held_; }
  // The same, of a chain that is whole. Zero if there is none.
  replication::LogIndex whole_through() const { return whole_through_; }
  replication::LogIndex began_at() const { return began_at_; }  // the present chain
  // The present chain has, or is about to have, all that a log lacks which ends there.
  bool Continues(replication::LogIndex index) const { return index >= continues_; }
  // If the other machine failed now, output would wait for the whole snapshot.
  bool must_fill_first() const {
    return phase_ == Phase::kFilling && !relied_on_ && !Continues(relief_.mates_disk_reached);
  }
  WalState state() const;
  bool is_whole() const { return phase_ == Phase::kWhole; }
  bool has_failed() const { return phase_ == Phase::kFailed; }
  bool is_stopped() const { return phase_ == Phase::kFailed || phase_ == Phase::kBehind; }
  // The age of the oldest write that is not synced.
  Duration delay() const { return pending_.empty() ? 0s : context_.watch.AwakeSince(pending_.front().written_at); }
  bool keeps_up() const { return !is_stopped() && delay() <= context_.config.pair.slow_wal; }
  bool awaits_sync() const { return !pending_.empty(); }
  // New facts would leave the snapshot that is under way no room to end.
  bool needs_all_room() const { return is_replacing() && room().is_spent(); }
  LogStamp whole_but_full() const { return !is_whole() && !HasRoomForSnapshot() ? stamps().whole : LogStamp{}; }
  size_t longest_segment() const { return longest_segment_; }  // as of a sync

 private:
  enum class Phase { kFilling, kWhole, kFailed, kBehind };

  // A batch on its way to the disk.
  struct Pending {
    uint64_t ticket = 0;
    replication::Position position;
    replication::LogIndex index;
    Epoch epoch;
    bool relied_on = false;
    AwakeTime written_at;
    size_t size = 0;
  };

  // A pending batch that the host has yet to be given.
  struct Queued {
    uint64_t segment = 0;
    replication::WalAppend append;
  };

  // A segment that stands alone, while earlier ones are still there.
  struct Replacement {
    uint64_t segment = 0;
    replication::LogIndex whole_at;
  };

  void BeginChain(uint64_t id, replication::Position after);
  void BeginSegment();
  void Compact();
  void FollowHome();
  void Write(const replication::Batch& batch);
  void Submit(const Pending& pending, uint64_t segment, replication::WalAppend append);
  void SubmitQueued();
  void Stop(Phase why);
  void TryAgain();
  void PaceSnapshot();
  bool IsQuickerToBeginAnew() const;
  size_t window() const { return context_.config.wal_window; }
  bool IsOvertaken() const { return relief_.on_mates_disk > held_; }
  std::optional<Permit> PermitToMakeRoom() const;
  void EraseFailed(Permit permit);
  WalStamps stamps() const;
  bool is_replacing() const { return !is_stopped() && (!stands_alone_ || replacement_); }
  SnapshotRoom room() const;
  size_t snapshot_size() const { return follower_->snapshot_size() + underestimate_; }
  bool FitsSnapshot(size_t room) const { return room / 2 >= snapshot_size() + kMiB; }
  bool HasRoomForSnapshot() const { return FitsSnapshot(context_.disk_room); }
  void RemoveReplacedSegments();
  void WatchSize();
  bool IsDraining() const;
  bool WorthCompacting() const;
  size_t SizeAtPeak() const;
  bool IsLastChanceToCompact() const;

  Context& context_;
  Log& log_;
  Phase phase_ = Phase::kFilling;
  bool is_sole_ = false;
  Signposts signposts_{log_.replica()};
  std::optional<Follower> follower_;
  std::deque<Pending> pending_;
  std::deque<Queued> queued_;  // the last of those
  size_t submitted_bytes_ = 0;
  size_t queued_bytes_ = 0;
  std::optional<UnsavedFacts> unsaved_;  // while it is stopped
  replication::LogIndex held_;
  replication::LogIndex whole_through_;
  uint64_t whole_from_segment_ = 0;  // where the chain begins that reaches so far
  bool is_saving_ = false;
  Relief relief_;  // as of the last turn

  uint64_t id_ = 0;  // of the chain
  uint64_t first_segment_ = 0;
  replication::LogIndex began_at_;
  replication::LogIndex continues_;
  replication::LogIndex synced_through_;  // The chain has the live facts up to here, though it may not count.
  bool relied_on_ = false;

  uint64_t segment_ = 0;
  size_t segment_size_ = 0;
  size_t earlier_size_ = 0;  // of the segments before it, of any chain
  size_t longest_segment_ = 0;
  replication::Position segment_after_;
  replication::LogIndex segment_began_at_;
  AwakeTime segment_opened_at_;
  size_t estimate_ = 0;        // of its snapshot
  size_t underestimate_ = 0;   // of the last snapshot: releases, and what images have beyond the usual
  bool stands_alone_ = false;  // the current segment's snapshot is on the disk
  std::optional<Replacement> replacement_;

  uint64_t home_ = context_.arbiter.record() ? context_.arbiter.record()->home() : 0;  // that new batches tell

  AwakeTime tried_at_ = kLongAgoAwake;
  AwakeTime stopped_at_ = kLongAgoAwake;
  Duration rest_{};
  bool keeps_failed_try_ = false;
  size_t room_at_retry_ = 0;
  AwakeTime sized_at_ = kLongAgoAwake;
  size_t size_then_ = 0;
  size_t size_before_ = 0;  // a second earlier
  Bytes header_;            // of the segment, until its first batch
};

}  // namespace hitless::log
