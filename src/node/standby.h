#pragma once

#include "log/follower_disk.h"
#include "log/inventory.h"
#include "log/replica.h"
#include "node/context.h"
#include "node/fair_queue.h"
#include "node/last_batches.h"
#include "node/overhearing.h"
#include "node/relay_fork.h"
#include "node/work.h"

namespace hitless::node {

// The work of a node that follows the primary, from its first batch on: it applies the log, answers the peers'
// heartbeats, relays their other packets, and keeps the latest of those in case the primary never logs them. It also
// sends what the primary wants to leave from this machine's addresses.
class Standby final : public Work {
 public:
  // A former primary starts with its state, and with the session that it had if that is still open.
  // Any other starts empty, and takes what payloads it can from `earlier`, which must last until it is whole.
  Standby(Context& context, LocalLog& local, std::optional<Session> session, EarlierCopies earlier = {});
  Standby(const Standby&) = delete;

  Standby* AsStandby() override { return this; }
  void Expect(std::span<const sctp::Datagram> datagrams) const override;
  void OnPacket(const sctp::Datagram& datagram) override;
  bool TakesBatch(const sctp::SortedPackets&) const override { return true; }
  void OnBatch(std::unique_ptr<sctp::SortedPackets> packets) override;
  void OnLinkOpened(ConnectionId id) override;
  bool OnLinkMessage(ConnectionId id, const link::Message& message) override;
  void OnLinkClosed(ConnectionId id) override;
  std::optional<Session> session() const override { return session_; }
  Instant EndTurn() override;
  PacketQueue TakeMissed() override;
  pair::Progress progress() const override;
  void FillIn(pair::NodeStatus& status) const override { status.keeps_up = !context_.load.is_late(); }
  void FillIn(Status& status) const override { status.offenders = shares_.offenders(); }

  // Whether DATA that reaches this machine would be served.
  bool linked() const;
  bool fed() const { return applied_ != replication::Position{}; }
  FollowerDisk& disk() { return disk_; }

  // A peer takes the wait of its heartbeat for the round trip, and resends nothing younger than three times that.
  static constexpr Duration kLatestAnswer = 200ms;
  // What a node could not pass on outlasts its changes of role, or the peer would wait for a timer that has backed off.
  static void KeepUntilLinked(const Context& context, const sctp::Datagram& datagram, PacketQueue& missed);
  void SetMissed(PacketQueue missed) {
    missed_ = std::move(missed);
    owes_missed_ = true;
  }
  // Of a former primary: what its successor had not confirmed. Until that feeds us, we may have the only copy.
  void SetUnreplicated(Unreplicated unreplicated) { unreplicated_ = std::move(unreplicated); }

  // What a new primary takes over. There is a session only if the former primary is in sync at its other end.
  struct Legacy {
    PacketQueue packets;
    std::optional<Session> session;
    uint64_t doubtful_after = 0;               // see sctp::Startup
    Duration followed_for{};                   // since when no WAL has been resumed
    std::optional<Unreplicated> unreplicated;  // of a former primary that was never fed
  };
  Legacy Promote();
  double packets_per_second() const { return last_batches_.packets_per_second(); }  // of the primary, by its log

 private:
  bool Apply(const link::Facts& batch);
  void Acknowledge();
  void TakeBatches();
  bool MayDriveAway() const;
  bool ShouldDriveAway(const sctp::Datagram& datagram) const;
  bool IsToUs(const sctp::Datagram& datagram) const;
  bool MayAnswer(const sctp::Datagram& datagram) const;
  bool IsDoneOnceAnswered(const sctp::Datagram& datagram) const;
  // Whether the primary may not have heard it for itself.
  bool NeedsRelay(const sctp::Datagram& datagram) const;
  // Answers or relays it, and returns the work that it took.
  Duration Take(const sctp::Datagram& datagram, bool kept);
  void Relay(const sctp::Datagram& datagram, bool answered);
  void SendRelays();
  void Forward(const link::Emit& emit);
  void Forward(const link::Sacks& sacks);
  void TrimTail();
  // Returns whether there are more to relay at once.
  bool RelayMissed();
  // A copy that is not whole cannot tell.
  bool MayHaveNewData(const sctp::Datagram& datagram) const;
  void MissRelayed();
  void Keep(const sctp::Datagram& datagram) { tail_.Keep(context_.watch.awake(), datagram); }
  void KeepAsMissed(const sctp::Datagram& datagram) {
    missed_.Push(context_.watch.awake(), datagram, sctp::Arrival::kReplayed);
  }
  bool ConfirmsUs(const sctp::Datagram& datagram) const;
  // From a packet's arrival until we have its facts, or from those until the primary has sent their output.
  Duration UsualLag() const;
  // Returns whether there is more to send at once.
  bool SendHoldings();
  void SendHello(const Session& session, replication::Position position, bool moves);
  void OnSessionBegan(replication::Position acknowledged);
  void TendSession();
  void TendMove(std::optional<pair::Network> to);
  void FinishMove();
  void AbandonMove();
  void HangUp();

  Context& context_;
  LocalLog& local_;
  Replica& replica_ = local_.log().replica();
  const pair::Record term_;
  const Instant began_ = context_.watch.now();

  std::optional<Session> session_;
  // A session that works is given up only once the primary has taken the next, so a move costs no protection.
  struct Move {
    Session to;
    replication::Position acknowledged;  // by its Hello
  };
  std::optional<Move> move_;                // only beside a session
  replication::Position repeated_through_;  // After a move, the batches up to here may come again.
  AwakeTime dialled_at_ = kLongAgoAwake;
  AwakeTime session_worked_at_;
  AwakeTime link_failed_at_;
  bool dismissed_ = false;
  bool handed_over_ = false;
  std::optional<Unreplicated> unreplicated_;
  FollowerDisk disk_{context_.log, local_};

  EarlierCopies earlier_;
  Inventory inventory_{earlier_};
  bool owes_holdings_ = false;  // on this session

  bool empty_;
  replication::Position applied_;
  replication::Position acknowledged_;
  LastBatches last_batches_;

  Tail tail_{replica_.associations};
  std::vector<Tail::Batch> arrived_;  // in this turn
  RelayFork fork_{context_, replica_.associations};
  AwakeTime sifted_at_ = kLongAgoAwake;
  PacketQueue missed_;        // DATA that came while the link was down, or that left the tail before the log had it
  bool owes_missed_ = false;  // They are new, or the link has failed since they were last relayed.
  AwakeTime relayed_at_ = kLongAgoAwake;
  Overhearing overhearing_;
  FairQueue shares_;
  Bytes answer_;
  SharedBytes relays_;  // of this turn
  size_t relay_count_ = 0;
  SharedBytes forwarded_;  // only its room
};

}  // namespace hitless::node
