#pragma once

#include "node/context.h"
#include "node/follower.h"
#include "replication/back_pressure.h"

namespace hitless::node {

// The follower on the other machine. It belongs to one incarnation, and outlives any one connection.
//
// It outlives a demotion too. What the mate has not acknowledged is then the kept log, from which it catches up.
class MateFeed {
 public:
  // `in_sync` after a switchover; otherwise the mate is empty and gets a snapshot.
  MateFeed(Context& context, Log& log, pair::Incarnation incarnation, Session session, bool in_sync);

  // Goes on over a new connection. Returns false if we no longer have what follows `position`.
  bool Resume(Session session, replication::Position position);
  bool OnAcknowledged(replication::Position position);
  void OnDiskWait(Duration wait);
  void OnHoldings(const link::Holdings& piece);
  // The primary's own WAL has the log up to `index`, or there is none to wait for.
  void OnSaved(replication::LogIndex index, bool whole, bool given_up);
  // That WAL could be resumed. It is synced up to `mark`, which is the log up to `index`.
  void OnSynced(pair::WalMark mark, replication::LogIndex index, bool gating);
  // `gating` if output waits for this follower.
  void EndTurn(bool gating);
  // Sends the last facts and the word that they are the last.
  void HandOver();

  // How far output may go. The mate has those facts, and knows of the syncs that took them to our disk.
  replication::LogIndex Holds() const;
  // Whether its snapshot has something that the primary's WAL may lack. It cannot tell which part that is.
  bool has_unsaved_snapshot() const { return saved_.position < follower_.snapshot_end(); }
  // Nothing while no connection is open.
  std::optional<Session> session() const;
  const Follower& follower() const { return follower_; }
  Duration round_trip() const { return round_trip_; }
  pair::Incarnation incarnation() const { return incarnation_; }
  pair::FollowerProgress progress(replication::LogIndex released, Duration packets_wait) const;
  // For those that the mate is to send for us.
  bool HasRoomForPackets() const;
  const replication::BackPressure& back_pressure() const { return back_pressure_; }
  replication::BackPressure& back_pressure() { return back_pressure_; }
  // With the facts of this turn.
  size_t backlog() const { return follower_.feed().backlog() + follower_.feed().open().size(); }

 private:
  // A sync that the mate may not have heard of.
  struct Unheard {
    replication::LogIndex synced_before;
    replication::Position receipt;  // the batch that follows the news
  };

  void NoteStanding(bool gating);
  void MeasureLink();
  Duration Delay() const;  // of the oldest batch that the mate has not acknowledged
  Duration WaitForDisk() const { return saved_.given_up ? mates_disk_wait_ : WaitForOwnDisk(); }
  Duration WaitForOwnDisk() const;  // before a batch is sent, at most
  bool AwaitsOwnDisk(const replication::Batch& batch) const;
  void SendUpTo(size_t backlog);

  Context& context_;
  const Log& log_;
  Follower follower_;
  const pair::Incarnation incarnation_;
  const Epoch epoch_;
  Session session_;
  replication::Position sent_;  // on this session
  std::deque<std::pair<replication::LogIndex, replication::Position>>
      unsaved_;  // each batch, and the turn that made it
  link::Saved saved_;
  std::optional<link::Saved> told_;  // on this session
  pair::WalMark synced_;
  pair::WalMark told_synced_;  // on this session
  replication::LogIndex synced_index_;
  std::deque<Unheard> unheard_;
  Duration mates_disk_wait_ = DiskWait::Shortest(context_.config.pair);
  Duration round_trip_{};
  uint64_t carried_ = 0;                        // on this session, while the link was the limit
  AwakeTime piece_carried_at_ = kLongAgoAwake;  // when that last passed a whole piece
  enum class Standing { kCatchingUp, kGating, kDemoted };
  Standing standing_ = Standing::kCatchingUp;
  bool hands_over_ = false;
  replication::BackPressure back_pressure_{context_.watch.awake()};
};

}  // namespace hitless::node
