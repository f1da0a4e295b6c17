#pragma once

#include "log/local_log.h"
#include "log/mate_feed.h"
#include "replication/gathering.h"

namespace hitless::log {

// With the gate shut for this long, timers would blame the peers for not answering what has not left.
constexpr Duration kLongShut = 1s;

// The primary's commit rule: output waits for both memories, and for one disk that *counts*.
//
// This machine's disk always counts. The mate's counts only while the record names it, since a spool is sealed without
// any other machine. It does not count if either machine is about to leave and this disk keeps up.
// tests/model/notes.pml has these rules.
class Durability {
 public:
  // Output also waits for the second disk, unless that is so far behind the first. So a disk that outlives the other
  // has mostly everything. Safety does not rest on it.
  static constexpr Duration kGrace = 2ms;

  // `released` is how much of the log the primary has revealed.
  Durability(Context& context, const pair::Record& term, LocalLog& local, std::optional<MateFeed>& mate,
             const replication::LogIndex& released)
      : context_(context), term_(term), local_(local), mate_(mate), released_(released) {}
  Durability(const Durability&) = delete;

  // Once the mate's feed is there, and before any input. A former primary brings what its successor never confirmed.
  void Begin(std::optional<Unreplicated>& unreplicated);
  void OnNewMate() { local_.mates_disk() = {}; }
  void OnMatesDisk(const link::OnDisk& report);
  // Before the turn's index is fixed, since it may add to the log.
  void MatchWalToRules();
  // Hands the facts so far to the mate and the WAL, unless more are to join them. Returns when to be called again.
  Instant EndTurn();
  // EndTurn does this too: it brings Committed() up to date with the disks. Returns when the grace ends.
  Instant WeighDisks();
  void TellMateOfDisk();
  // In place of EndTurn, after the mate has had the last facts. Returns what it has not confirmed.
  Unreplicated HandOver();

  replication::LogIndex Committed() const;
  replication::LogIndex inherited() const { return inherited_; }
  size_t unsynced_bytes() const { return unsynced_bytes_; }  // that no disk has
  Duration unsynced_for() const { return unsynced_.empty() ? 0s : context_.watch.AwakeSince(unsynced_[0].ended_at); }
  // Input must wait for this WAL's snapshot.
  bool is_out_of_room() const;
  bool is_sole() const { return !MatesDiskWorksAndCounts(); }
  // This machine's disk has all that was revealed, and will have all that is.
  bool has_whole_wal() const { return !MatesDiskCounts() && HasAllRevealed(); }
  // It has all that was revealed, and could be resumed alone if it works.
  bool may_stop() const { return HasAllRevealed() && (!wal()->keeps_up() || !MatesDiskCounts()); }
  void Describe(pair::Progress& progress) const;
  bool mate_gates() const { return mate_ && rules().gating_mate() == mate_->incarnation(); }

 private:
  // A turn that no disk has yet.
  struct Unsynced {
    replication::LogIndex index;
    size_t bytes = 0;
    AwakeTime ended_at;
  };
  // When the first disk got so far, while the second has not.
  struct Lead {
    replication::LogIndex index;
    AwakeTime since;
  };

  Unreplicated unreplicated() const;
  void StartWal();
  void TrackUnsynced(size_t turn_bytes);
  bool HasAllRevealed() const;
  bool IsMateNamed() const;
  bool MateHasSoundDisk() const { return IsMateNamed() && local_.mates_disk().is_sound; }
  bool MateCanShare() const { return context_.config.pair.wal_always && MateHasSoundDisk(); }
  bool MatesDiskCounts() const;
  bool IsMateSettlingIn() const;
  bool MatesDiskWorksAndCounts() const { return MatesDiskCounts() && MateHasSoundDisk(); }
  replication::LogIndex OnMatesDisk() const;  // as far as that counts
  replication::LogIndex OnFirstDisk() const { return std::max(wal()->Holds(), OnMatesDisk()); }
  Wal::Relief relief() const;
  Wal* wal() const { return local_.wal(); }
  Log& log() const { return local_.log(); }
  pair::PrimaryRules& rules() const { return *context_.membership.primary(); }

  Context& context_;
  const pair::Record& term_;
  LocalLog& local_;
  std::optional<MateFeed>& mate_;
  const replication::LogIndex& released_;
  const replication::LogIndex inherited_ = log().latest();  // The indexes above it are of this epoch.
  // Collects the facts that a standby has missed, if the link to it was lost in the change of roles.
  std::optional<Follower> unsent_;
  bool gated_on_mate_ = term_.standby.has_value();  // in the last turn
  bool was_waived_ = false;                         // likewise

  replication::Gathering gathering_{context_.config.sync_interval};
  replication::LogIndex on_disks_;  // with the grace
  std::deque<Lead> leads_;
  std::deque<Unsynced> unsynced_;
  size_t unsynced_bytes_ = 0;
};

}  // namespace hitless::log
