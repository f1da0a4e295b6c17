#pragma once

#include "node/mate_feed.h"
#include "node/standby.h"
#include "node/wal.h"

namespace hitless::node {

// With the gate shut for this long, timers would blame the peers for not answering what has not left.
constexpr Duration kLongShut = 1s;

// The primary's commit rule: how much of the log is safe to reveal. It keeps the WAL that the rule counts on.
class Durability {
 public:
  // `released` is how much of the log the primary has revealed.
  Durability(Context& context, const pair::Record& term, Log& log, std::optional<MateFeed>& mate,
             const replication::LogIndex& released)
      : context_(context), term_(term), log_(log), mate_(mate), released_(released) {}
  Durability(const Durability&) = delete;

  // Once the mate's feed is there, and before any input.
  void Begin(Standby::Legacy& legacy, std::optional<replication::Position> wal_after);
  void OnWalSynced(uint64_t ticket);
  void OnMateAcknowledged(bool on_disk) { mate_has_it_on_disk_ = on_disk; }
  void MatchWalToRules();
  // Hands the turn's facts to the mate and the WAL.
  void EndTurn();

  replication::LogIndex Committed() const;
  bool HasWal() const;
  bool MateShouldKeepItsWal() const;
  Unreplicated unreplicated() const;  // what the standby has not confirmed
  void Describe(pair::Progress& progress) const;
  bool mate_gates() const { return mate_ && rules().gating_mate() == mate_->incarnation(); }
  Wal* wal() { return wal_ ? &*wal_ : nullptr; }

 private:
  // Of a WAL that has been revoked.
  struct Erasure {
    uint64_t id = 0;
    replication::Position end;
    uint64_t home = 0;
    uint64_t ticket = 0;
    bool durable = false;
  };

  // From when the WAL is given up until another is whole, or relied on. Its segments stay, for the spool.
  struct Gap {
    replication::LogIndex standby_told_at;  // Nothing is revealed until it has acknowledged this.
    bool has_segments = true;
    AwakeTime awaits_stand_in_until = kLongAgoAwake;
  };

  void StartWal(uint64_t id, replication::Position after);
  void StopWal(bool has_successor);
  void GiveUpWal();
  bool AwaitsWholeStandIn() const;
  void RelyOnWal();
  void TendGap();
  bool is_named(uint64_t wal) const { return context_.arbiter.record()->wal.id == wal; }
  bool erasing_wal() const { return erasure_ && is_named(erasure_->id) && !erasure_->durable; }
  pair::PrimaryRules& rules() const { return *context_.membership.primary(); }

  Context& context_;
  const pair::Record& term_;
  Log& log_;
  std::optional<MateFeed>& mate_;
  const replication::LogIndex& released_;
  // Collects the facts that a standby has missed, if the link to it was lost in the change of roles.
  std::optional<Follower> unsent_;
  std::optional<Wal> wal_;
  std::optional<Erasure> erasure_;
  std::optional<Gap> gap_;
  bool mate_has_it_on_disk_ = false;
  bool gated_on_mate_ = term_.standby.has_value();  // in the last turn
};

}  // namespace hitless::node
