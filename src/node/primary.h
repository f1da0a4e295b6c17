#pragma once

#include "base/promise.h"
#include "flow/overload_log.h"
#include "log/durability.h"
#include "mailbox/server.h"
#include "node/ingress.h"
#include "node/shards.h"
#include "node/standby.h"
#include "replication/backlog_watch.h"
#include "replication/barrier.h"
#include "replication/catch_up_pace.h"

namespace hitless::node {

// The work of the primary, for one epoch. A message passes through here in one direction:
//
//   Ingress -> engine -> facts -> log -> followers
//                 \                          | Durability
//                  `--> output ----------> gate ----------> Egress to the peers, and the applications
class Primary final : public Work, private sctp::PacketSink {
 public:
  Primary(Context& context, LocalLog& local, Standby::Legacy legacy);
  Primary(const Primary&) = delete;
  ~Primary() override = default;  // It may run on another thread, and so must touch nothing of the node's.

  Primary* AsPrimary() override { return this; }
  void Expect(std::span<const sctp::Datagram> datagrams) const override { engine_->Expect(datagrams); }
  void OnPacket(const sctp::Datagram& datagram) override { ingress_->OnPacket(datagram); }
  bool TakesBatch(const sctp::SortedPackets& packets) const override { return ingress_->TakesBatch(packets); }
  void OnBatch(std::unique_ptr<sctp::SortedPackets> packets) override { ingress_->OnBatch(std::move(packets)); }
  bool has_packets_left() const override { return ingress_->is_catching_up(); }
  bool wants_packets() const override { return ingress_->wants_input() || ingress_->owes_host_a_turn(); }
  bool OnLinkMessage(ConnectionId id, const link::Message& message) override;
  std::optional<Session> session() const override { return mate_ ? mate_->session() : std::nullopt; }
  pair::Progress progress() const override;
  void FillIn(pair::NodeStatus& status) const override;
  void FillIn(Status& status) const override;

  mailbox::Service service();
  Log& log() { return log_; }
  bool has_mate() const { return mate_ || rules().gating_mate(); }  // that gets this log, or may yet
  replication::OutputGate& gate() { return gate_; }

  const Durability& durability() const { return durability_; }

  // After they have been carried out.
  void OnRequestsRead(size_t bytes) {
    context_.load.OnRequestsRead(bytes);
    if (engine_->deals()) dealt_request_bytes_ += bytes;
    ReportLoad();
  }
  void ReportWork(const mailbox::Server& server);  // before each turn
  // A turn ends in these two steps, with the pair's rules run between them. Each returns a deadline. The first turns
  // what the inputs have asked for into facts and output, after which the state is fit to hand over.
  Instant Flush(mailbox::Server& server, bool gathers);
  Instant EndTurn() override;
  Instant NextRelease();  // as in Node

  // In place of EndTurn, when the record has made the standby primary. Output still in the gate is dropped, as in
  // any takeover. The primary has let go of the log afterwards.
  struct HandedOver {
    std::optional<Session> session;  // on which the mate will be in sync, if it is open
    Unreplicated unreplicated;
    PacketQueue unprocessed;  // The successor counts on getting every packet that the log does not show.
  };
  HandedOver HandOver();

  // Asks for a switchover, if that would be hitless and the mate has the processor time that this node lacks.
  void HandOverIfStarved();

  // Messages have been waiting for it so long that some will miss the promised stall.
  bool link_is_too_slow() const { return mate_ && mate_->link_gauge().pressed_for() > kPromisedStall * 2 / 3; }
  bool awaits_mate() const { return mate_ && !mate_->follower().feed().unacknowledged().empty(); }
  Epoch epoch() const { return term_.epoch; }
  replication::LogIndex latest() const { return log_.latest(); }
  replication::LogIndex released() const { return released_; }
  sctp::Engine& engine() { return *engine_; }

 private:
  void Send(const sctp::Datagram& datagram) override {
    const Instant now = context_.watch.now();
    if (!barrier_.Admits(datagram, now)) return;
    context_.refusals.Admits(datagram.packet, now) ? gate_.Hold(replication::ToPeer{datagram}) : RefuseAgain(datagram);
  }
  GateMark MarkTurn() override { return gate_.Mark(); }
  void SendWith(GateMark turn, const sctp::Datagram& datagram) override {
    gate_.HoldWith(turn, replication::OutputOf(datagram, context_.watch.now()));
  }
  void SendAfterBarrier(const sctp::Datagram& datagram) override { barrier_.Hold(datagram, context_.watch.now()); }

  Instant FlushEngine();
  // Whenever what waits to be committed may have changed. The link's backlog grows with each fact.
  void ReportLoad();
  bool NoteCommittedReleases();
  void NoteRoom();
  void NoteCatchUp();
  bool YieldsToMate() const {
    return durability_.mate_gates() || (session() && catch_up_.paces() && !MateAloneIsStarved());
  }
  bool PacketsYieldToMate() const;
  bool MateAloneIsStarved() const;
  void Greet(ConnectionId id, const link::Hello& hello);
  void Dismiss(ConnectionId id, std::string reason);
  void DropDismissedMate();
  void PassBarrier();
  void NoteIfRefusal(ByteView denial);
  void RefuseAgain(const sctp::Datagram& init_ack);
  // Returns whether any output left.
  bool Release();

  pair::PrimaryRules& rules() const { return *context_.membership.primary(); }

  Context& context_;
  const pair::Record term_;
  LocalLog& local_;
  Log& log_ = local_.log();
  std::optional<MateFeed> mate_;
  replication::LogIndex released_;
  Durability durability_{context_.log, term_, local_, mate_, released_};
  replication::OutputGate gate_;
  replication::Barrier barrier_;
  replication::CatchUpPace catch_up_;
  replication::BacklogWatch drain_;
  Egress egress_{context_, term_.epoch, mate_};
  Shards shards_{context_, log_, gate_};
  std::optional<sctp::Engine> engine_;
  std::optional<Ingress> ingress_;
  flow::OverloadLog overload_;
  size_t dealt_request_bytes_ = 0;   // in this turn
  bool wal_is_out_of_room_ = false;  // as of the last turn
  bool sends_fill_wal_ = false;      // likewise
  bool leased_ = false;
  Instant leased_at_ = kLongAgo;
  bool mate_was_cut_off_ = false;
  std::optional<AwakeTime> predecessor_heard_at_;  // until our first output
  sctp::WorkPaces::Released released_bytes_;       // until the last turn
  std::deque<std::pair<GateMark, sctp::WorkPaces::Released>> uncommitted_releases_;
};

}  // namespace hitless::node
