#pragma once

#include "mailbox/server.h"
#include "node/fair_queue.h"
#include "node/input_queue.h"
#include "node/mate_feed.h"
#include "node/standby.h"
#include "node/wal.h"
#include "replication/barrier.h"

namespace hitless::node {

// The work of the primary, for one epoch. A message passes through here in one direction:
//
//   input -> engine -> facts -> log -> followers
//               \                          | acknowledged
//                `--> output ----------> gate ----------> peers and applications
class Primary final : private sctp::PacketSink {
 public:
  // `wal_after` is where the WAL ends that `replica` was recovered from, if it was.
  Primary(Context& context, Replica& replica, Standby::Legacy legacy, std::optional<replication::Position> wal_after);
  Primary(const Primary&) = delete;
  ~Primary() override { context_.load.OnCommitLoad({}); }

  mailbox::Service service();
  replication::OutputGate& gate() { return gate_; }

  void OnPacket(const sctp::Datagram& datagram);
  // After they have been carried out.
  void OnRequestsRead(size_t bytes) {
    if (mate_) mate_->back_pressure().OnRequestsRead(bytes);
    ReportLoad();
  }
  // Returns false for a message that breaks the protocol.
  bool OnLinkMessage(ConnectionId id, const link::Message& message);

  // A turn ends in these three steps, with the pair's rules run before the last. Each returns a deadline.
  Instant ProcessQueued();
  Instant FlushEngine();
  Instant EndTurn();
  // In place of EndTurn, when the record has made the standby primary. Output still in the gate is dropped, as in
  // any takeover. Returns the session on which the mate will be in sync, if it is open.
  std::optional<Session> HandOver();
  Unreplicated unreplicated() const;  // what the standby has not confirmed

  pair::Progress progress() const;
  bool wants_input() const { return context_.load.pace().processes_packets && !HasSpentTurn(); }
  // Queued packets take each bit of room as it opens. So after they have had some, the host's input gets a turn even if
  // none is left, or a flood of relayed packets would keep the applications from ever being read.
  bool owes_host_a_turn() const { return took_queued_; }
  bool keeps_up() const;
  bool pressed_lately() const {
    return mate_ && context_.watch.AwakeSince(mate_->back_pressure().lasted_until()) < 1min;
  }
  std::optional<Session> session() const { return mate_ ? mate_->session() : std::nullopt; }
  bool awaits_mate() const { return mate_ && !mate_->follower().feed().unacknowledged().empty(); }
  size_t lag_bytes() const { return mate_ ? mate_->follower().feed().backlog() : 0; }
  std::vector<Offender> offenders() const { return shares_.offenders(); }
  Epoch epoch() const { return term_.epoch; }
  replication::LogIndex latest() const { return log_.latest(); }
  replication::LogIndex released() const { return released_; }
  sctp::Engine& engine() { return *engine_; }
  void OnWalSynced(uint64_t ticket);
  Wal* wal() { return wal_ ? &*wal_ : nullptr; }

  // The lineage was resumed from a WAL that was shorter than the mate knew it to be.
  bool disproved_by_mate() const { return disproved_by_mate_; }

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

  void Send(const sctp::Datagram& datagram) override {
    barrier_.OnSent(datagram);
    gate_.Hold(replication::ToPeer{datagram});
  }
  GateMark MarkTurn() override { return gate_.Mark(); }
  void SendWith(GateMark turn, const sctp::Datagram& datagram) override {
    if (datagram.perishable)
      return gate_.HoldWith(turn, replication::PerishableToPeer{{datagram}, context_.watch.now()});
    gate_.HoldWith(turn, replication::ToPeer{datagram});
  }
  void SendAfterBarrier(const sctp::Datagram& datagram) override { barrier_.Hold(datagram, context_.watch.now()); }

  void Receive(const sctp::Datagram& datagram, sctp::Arrival arrival);
  // Returns the work that it took.
  Duration Process(const sctp::Datagram& datagram, sctp::Arrival arrival);
  // Whenever what waits to be committed may have changed. The link's backlog grows with each fact.
  void ReportLoad();
  Duration PacketsWait() const;
  bool mate_gates() const { return mate_ && rules().gating_mate() == mate_->incarnation(); }
  // It has done all the reassembly that one turn may. The next turn goes on.
  bool HasSpentTurn() const;
  // Whether the peer could as well have sent it to this machine.
  bool HasOtherWay(const sctp::Datagram& relayed) const;
  void ReceiveRelayed();
  void Greet(ConnectionId id, const link::Hello& hello);
  bool MateShouldKeepItsWal() const;
  void Dismiss(ConnectionId id, std::string reason);
  void PassBarrier();
  void MatchFollowersToRules();
  void StopWal(bool has_successor);
  void GiveUpWal();
  bool AwaitsWholeStandIn() const;
  void RelyOnWal();
  void TendGap();
  bool is_named(uint64_t wal) const { return context_.arbiter.record()->wal.id == wal; }
  bool erasing_wal() const { return erasure_ && is_named(erasure_->id) && !erasure_->durable; }
  bool HasWal() const;
  void StartWal(uint64_t id, replication::Position after);
  replication::LogIndex Committed() const;
  // Returns whether any output left.
  bool Release();
  void TransmitSamples(sctp::Datagram datagram, Duration waited);
  void Transmit(sctp::Datagram datagram);
  bool MateServes() const;
  bool IsMateCutOff() const;
  bool IsOwn(const IpAddress& address) const;

  pair::PrimaryRules& rules() const { return *context_.membership.primary(); }

  Context& context_;
  const pair::Record term_;
  Log log_;
  std::optional<MateFeed> mate_;
  // Collects the facts that a standby has missed, if the link to it was lost in the change of roles.
  std::optional<Follower> unsent_;
  std::optional<Wal> wal_;
  std::optional<Erasure> erasure_;
  std::optional<Gap> gap_;
  bool mate_has_it_on_disk_ = false;
  bool disproved_by_mate_ = false;
  bool gated_on_mate_ = term_.standby.has_value();  // in the last turn
  replication::OutputGate gate_;
  replication::Barrier barrier_;
  replication::LogIndex released_;
  std::optional<sctp::Engine> engine_;
  InputQueue queued_;  // while nobody's packets can be taken
  size_t queued_this_turn_ = 0;
  size_t queued_per_turn_ = 0;  // that are processed, on top of those
  FairQueue shares_{log_.replica().associations, context_.counters, context_.environment,
                    std::bind_front(&Primary::Process, this)};
  Bytes relayed_;  // encoded; gathered within a turn, so that the engine can look ahead over them
  size_t relayed_count_ = 0;
  bool took_queued_ = false;  // in the last turn
  bool leased_ = false;
  bool mate_was_cut_off_ = false;
  size_t assembled_this_turn_ = 0;  // bytes that left the reassembly queues
  AwakeTime received_at_ = kLongAgoAwake;
  std::optional<AwakeTime> predecessor_heard_at_;  // until our first output
};

}  // namespace hitless::node
