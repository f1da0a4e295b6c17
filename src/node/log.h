#pragma once

#include <deque>
#include <vector>

#include "base/shared_bytes.h"
#include "node/replica.h"
#include "replication/position.h"

namespace hitless::node {

class Follower;

// The one way in which a node changes its state: each fact is applied, and is then encoded once for all followers.
class Log final : public sctp::Recorder, public mailbox::Recorder {
 public:
  explicit Log(Replica& replica, replication::LogIndex latest = kInherited) : replica_(replica), latest_(latest) {}

  void Record(const sctp::Fact& fact) override;
  void Record(const mailbox::Fact& fact) override;
  bool RecordIfItFits(const sctp::Fact& fact) override { return Take(fact); }
  // Facts that have been applied already. None may be a commit, or need anything that a snapshot has yet to restate.
  void RecordEncoded(const SharedBytes& facts);
  FormatLevel format() const override { return replica_.format; }
  // It does nothing if that level is in force already.
  void RaiseFormat(FormatLevel level);
  uint64_t index() const override { return latest_.value; }
  bool AreAllCopiesWholeThrough(uint64_t index) const override;
  void SetLacksWal(bool lacks) { lacks_wal_ = lacks; }  // The mate's may then be the only one, and still be filling.
  // The NoOp: a turn that changes nothing, but has an index, and so a batch for every follower.
  void RecordNoOp();
  // A batch of another node's log, which ends at `index`. False means that a fact was malformed or did not fit.
  [[nodiscard]] bool Follow(ByteView facts, replication::LogIndex index, EarlierCopies earlier);
  // Whether some follower must be given the association's next fact through Record.
  bool IsAwaitedBySnapshot(const sctp::Tcb& tcb) const;
  // What another primary has said of later indexes no longer holds.
  void BeginEpoch() { released_ = std::min(released_, latest_); }

  // The index that covers every fact so far. After this call, the next fact begins another.
  replication::LogIndex EndTurn();
  replication::LogIndex latest() const { return latest_; }
  bool turn_has_facts() const { return turn_has_facts_; }
  Replica& replica() const { return replica_; }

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
  bool TakeEach(ByteView facts);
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
  bool lacks_wal_ = false;
};

}  // namespace hitless::node
