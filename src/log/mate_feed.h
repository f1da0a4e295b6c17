#pragma once

#include "flow/link_gauge.h"
#include "log/context.h"
#include "log/follower.h"

namespace hitless::log {

// The follower on the other machine. It belongs to one incarnation, and outlives any one connection.
//
// It outlives a demotion too. What the mate has not acknowledged is then the kept log, from which it catches up.
class MateFeed {
 public:
  // `in_sync` after a switchover; otherwise the mate is empty and gets a snapshot.
  MateFeed(Context& context, Log& log, pair::Incarnation incarnation, Session session, bool in_sync);

  // Goes on over a new connection. Returns false if we no longer have what the mate asks for.
  bool Resume(Session session, const link::Hello& hello);
  bool OnAcknowledged(replication::Position position);
  void OnHoldings(const link::Holdings& piece);
  // What the mate is to hear of the primary's disk.
  void OnOwnDisk(const link::OnDisk& report) { report_ = report; }
  // `gating` if output waits for this follower.
  void EndTurn(bool gating);
  // Sends the last facts and the word that they are the last.
  void HandOver();

  replication::LogIndex Holds() const { return follower_.Holds(); }
  // Nothing while no connection is open.
  std::optional<Session> session() const;
  const Follower& follower() const { return follower_; }
  void GuaranteeSnapshot(bool guaranteed) { follower_.feed().pacer().SetGuaranteed(guaranteed); }
  AwakeTime piece_carried_at() const { return piece_carried_at_; }
  AwakeTime lacked_snapshot_at() const { return lacked_snapshot_at_; }
  Duration round_trip() const { return round_trip_; }
  pair::Incarnation incarnation() const { return incarnation_; }
  pair::FollowerProgress progress(replication::LogIndex released, Duration packets_wait) const;
  // For those that the mate is to send for us.
  bool HasRoomForPackets() const;
  const flow::LinkGauge& link_gauge() const { return link_gauge_; }
  flow::LinkGauge& link_gauge() { return link_gauge_; }
  // With the facts of this turn.
  size_t backlog() const { return follower_.backlog(); }

 private:
  void NoteStanding(bool gating);
  void MeasureLink();
  Duration Delay() const;  // of the oldest batch that the mate has not acknowledged
  void TellOfDisk();
  void SendUpTo(size_t backlog);

  Context& context_;
  Follower follower_;
  const pair::Incarnation incarnation_;
  const Epoch epoch_;
  Session session_;
  replication::Position sent_;  // on this session
  link::OnDisk report_;
  std::optional<link::OnDisk> told_report_;  // on this session
  AwakeTime told_at_ = kLongAgoAwake;
  AwakeTime lacked_snapshot_at_ = kLongAgoAwake;
  Duration round_trip_{};
  uint64_t carried_ = 0;                        // on this session, while the link was the limit
  AwakeTime piece_carried_at_ = kLongAgoAwake;  // when that last passed a whole piece
  enum class Standing { kCatchingUp, kGating, kDemoted };
  Standing standing_ = Standing::kCatchingUp;
  flow::LinkGauge link_gauge_{context_.watch.awake()};
};

}  // namespace hitless::log
