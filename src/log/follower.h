#pragma once

#include "log/config.h"
#include "log/holdings.h"
#include "log/log.h"
#include "log/signposts.h"
#include "log/unreplicated.h"
#include "mailbox/snapshot.h"
#include "replication/feed.h"
#include "sctp/state/snapshot.h"

namespace hitless::log {

// A node's view of one follower of its log, the mate or the WAL: the live log with a snapshot mixed in.
//
// A snapshot is facts too, which restate what the follower lacks. Control state goes first, and held payloads behind
// it. The live log is never filtered or held back: a fact about something not yet restated has that restated first.
class Follower final : private sctp::Recorder, private mailbox::Recorder, private sctp::Reuser {
 public:
  Follower(Log& log, replication::Position after, int steps_per_turn = Config().snapshot_steps_per_turn,
           Signposts* signposts = nullptr);
  Follower(const Follower&) = delete;
  ~Follower() override;

  // Not needed for a follower that is known to hold the same state.
  // With `holdings`, payloads wait until those are complete, and any that they match are named in place of being sent.
  void BeginSnapshot(std::unique_ptr<Holdings> holdings = nullptr);
  // Just after the first snapshot has begun. The follower counts as holding nothing until it has these.
  void RestateFirst(Unreplicated unreplicated);
  // Meanwhile it restates only what a live fact needs.
  void PauseSnapshot(AwakeTime until) { paused_until_ = until; }
  // So many more bytes of the snapshot are due, whatever the pacer allows.
  void Owe(size_t bytes) { owed_ += static_cast<int64_t>(bytes); }
  Holdings* holdings() { return holdings_.get(); }  // until the snapshot ends

  // Called before a live fact is logged and applied.
  void Before(const sctp::Fact& fact) {
    if (snapshot_) RestateBefore(fact);
    DemandBatch();
  }
  // The turn has an index, so it makes a batch even without a fact.
  void DemandBatch() {
    if (!lacks_) lacks_ = log_.latest();
    feed_.AskForReceipt();
  }
  bool is_restating() const { return snapshot_.has_value(); }
  // As in Log.
  void BeginFork(size_t parts);
  bool Prepare(size_t part, const sctp::Tcb& tcb);
  void EndFork();
  // Ends the turn, after adding as much of the snapshot as the pacer allows.
  const replication::Batch* Seal(AwakeTime awake);

  replication::LogIndex Holds() const {
    if (lacks_unreplicated()) return {};
    return feed_.Holds(lacks_ ? replication::LogIndex{lacks_->value - 1} : log_.latest());
  }
  bool lacks_unreplicated() const { return urgent_ || feed_.acknowledged() < urgent_end_; }
  bool has_snapshot() const { return !snapshot_ && feed_.acknowledged() >= snapshot_end_; }
  // Of one that began now, roughly.
  size_t snapshot_size() const;
  // It has had one snapshot. A WAL keeps that until the next has ended.
  bool was_whole() const { return has_snapshot() || had_snapshot_; }
  bool is_wal() const { return signposts_ != nullptr; }
  size_t restated_in_all() const { return restated_in_all_; }  // in bytes, by the latest snapshot
  bool wants_turn() const { return urgent_ || (snapshot_ && !paused_until_ && !awaits_holdings() && allowance() > 0); }
  // These five include the facts of this turn, which the feed may have yet to be given.
  size_t backlog() const { return feed_.backlog() + unsealed(); }
  size_t unsealed() const { return feed_.open().size() + log_.encoded_.size(); }
  size_t unsealed_live() const { return unsealed() - std::min(unsealed(), restated_); }
  const SharedBytes& Unsealed() const;
  Unreplicated Unacknowledged() const;
  replication::Feed& feed() { return feed_; }
  const replication::Feed& feed() const { return feed_; }

 private:
  // What one task of a fork has restated.
  struct alignas(kCacheLine) Piece final : sctp::Recorder {
    void Record(const sctp::Fact& fact) override { AppendRecord(facts, fact); }

    sctp::Snapshot::Part part;
    SharedBytes facts;
    Bytes names;  // for the signposts
  };

  struct Snapshot {
    Snapshot(Follower& follower, const Replica& replica);

    sctp::Snapshot associations;
    mailbox::Snapshot mailboxes;
    std::deque<Piece> pieces;
  };

  // The snapshot's way in.
  void Record(const sctp::Fact& fact) override;
  void Record(const mailbox::Fact& fact) override;
  FormatLevel format() const override { return log_.format(); }
  std::optional<uint64_t> Reuse(const QueueName& queue, uint64_t entry) override;
  void Restate(const auto& fact);
  void RestateBefore(const sctp::Fact& live);
  void AdvanceUrgent();
  bool StepUrgent();
  void AdvanceSnapshot();
  size_t allowance() const;
  bool awaits_holdings() const { return holdings_ && !holdings_->complete(); }

  Log& log_;
  int steps_per_turn_;
  Signposts* signposts_;  // of a WAL
  replication::Feed feed_;
  std::optional<Unreplicated> urgent_;
  replication::Position urgent_end_;
  std::unique_ptr<Holdings> holdings_;
  std::optional<Snapshot> snapshot_;
  std::optional<AwakeTime> paused_until_;
  replication::Position snapshot_end_;
  bool had_snapshot_ = false;  // when the latest began
  size_t restated_ = 0;        // bytes, in this turn
  size_t restated_in_all_ = 0;
  int64_t owed_ = 0;                            // One step of a snapshot may overdraw it.
  std::optional<replication::LogIndex> lacks_;  // the first index that this turn's batch brings
};

}  // namespace hitless::log
