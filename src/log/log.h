#pragma once

#include <deque>
#include <vector>

#include "base/shared_bytes.h"
#include "log/replica.h"
#include "replication/position.h"

namespace hitless::log {

class Follower;

// The one way in which a node changes its state: each fact is applied, and is then encoded once for all followers.
class Log final : public sctp::Recorder, public mailbox::Recorder {
 public:
  explicit Log(Replica& replica, replication::LogIndex latest = kInherited) : replica_(replica), latest_(latest) {}

  void Record(const sctp::Fact& fact) override;
  void Record(const mailbox::Fact& fact) override;
  bool RecordIfItFits(const sctp::Fact& fact) override { return Take(fact); }
  void Hurry() override { is_hurried_ = true; }
  bool PollHurried() { return std::exchange(is_hurried_, false); }
  FormatLevel format() const override { return replica_.format; }
  // It does nothing if that level is in force already.
  void RaiseFormat(FormatLevel level);
  uint64_t index() const override { return latest_.value; }
  bool AreAllCopiesWholeThrough(uint64_t index) const override;
  void SetLacksWal(bool lacks) { lacks_wal_ = lacks; }  // The mate's may then be the only one, and still be filling.
  // The NoOp: a turn that changes nothing, but has an index, and so a batch for every follower.
  void RecordNoOp();

  // In a fork, each task applies and encodes the facts of its own associations, which make a *part* of the batch.
  // With `marks_parts`, the mate is told where those are.
  void BeginFork(size_t parts, bool marks_parts);
  // For a task, before it makes facts of that association: restates it to each follower that lacks it. If this returns
  // false, the association's next fact must go through Record.
  bool Prepare(size_t part, const sctp::Tcb& tcb);
  bool is_restating() const;  // Otherwise that call may be left out.
  void EndFork();
  // After that, by rising numbers. No fact may be a commit.
  void RecordPart(size_t part, const SharedBytes& facts);

  // For node::BatchReader: the batch of another node's log that ends at `index` begins. The second takes its next fact.
  void BeginFollowing(replication::LogIndex index);
  [[nodiscard]] bool Follow(ByteView& facts, EarlierCopies earlier);

  // What another primary has said of later indexes no longer holds.
  void BeginEpoch() { released_ = std::min(released_, latest_); }

  // The index that covers every fact so far. After this call, the next fact begins another.
  replication::LogIndex EndTurn();
  replication::LogIndex latest() const { return latest_; }
  bool turn_has_facts() const { return turn_has_facts_; }
  Replica& replica() const { return replica_; }
  bool has_followers() const { return !followers_.empty(); }

  // Every possible successor has the facts up to there.
  void OnReleased(replication::LogIndex index);
  replication::LogIndex released() const { return released_; }
  // The applications' commits that one may still lack.
  size_t unreplicated_commits() const override { return unreplicated_commits_.size(); }
  bool HasUnreplicatedCommitThrough(replication::LogIndex index) const {
    return !unreplicated_commits_.empty() && unreplicated_commits_.front() <= index;
  }

  // Stands for the state that the log began with, so that even output which follows no fact waits for a new follower.
  static constexpr replication::LogIndex kInherited{1};

 private:
  friend class Follower;  // which adds and removes itself

  void NoteFact();
  // Gives every follower the facts so far, which it needs before it adds any of its own or ends a batch.
  void HandOut();
  bool Take(const sctp::Fact& fact);
  bool Take(const mailbox::Fact& fact);
  bool Take(const FormatRaised& fact);

  Replica& replica_;
  std::vector<Follower*> followers_;
  SharedBytes encoded_;  // and not handed out
  std::deque<replication::LogIndex> unreplicated_commits_;
  replication::LogIndex latest_;
  replication::LogIndex released_;
  bool turn_has_facts_ = false;
  bool is_hurried_ = false;
  bool lacks_wal_ = false;
  uint8_t marked_parts_ = 0;  // of the latest fork
};

}  // namespace hitless::log
