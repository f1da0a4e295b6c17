#pragma once

#include <set>

#include "node/node.h"
#include "site/machine.h"
#include "site/spool_thread.h"
#include "site/work_meter.h"
#include "world/link.h"
#include "world/program.h"
#include "world/stream.h"

namespace hitless::sim {

// One gateway process: the real node, and a model of the host around it.
class Gateway final : public Program, private node::Environment {
 public:
  // What a trap waits for.
  enum class Effect : uint8_t { kAny, kPacket, kStream, kSwap, kWal, kEvent };

  explicit Gateway(Machine& machine);

  void OnPacket(const sctp::Route& route, Bytes packet);
  void OnWalSynced(uint64_t ticket);
  void OnWalFailed(uint64_t segment);
  void AcceptApplication(std::shared_ptr<StreamEnd> end, std::string name);
  void AcceptSpoolCall(Bytes message, std::function<void(Bytes)> reply);
  void AskForSwitchover();
  void AskForHandBack();
  void AskToGiveUp(const std::string& machine) {
    Post(Source::kOperator, [this, machine] { node_->GiveUp(machine); });
  }
  void AskForTrials();
  void Reload(const sctp::Config& config, pair::Digests digests);
  void AskToStop();
  void SetHostLoad(flow::HostLoad load);
  void ResetConnections(Wire wire);
  // A pause of the loop alone: the host's backup heartbeat threads go on repeating its last heartbeats.
  void HoldUpLoop();
  void ReleaseLoop();

  // From the `count`th next such effect on, nothing that the node does in that turn happens until it is resumed.
  // `spring` is called at the end of the turn, to pause or kill it. So a fault can fall between a check and a send.
  void SetTrap(Effect effect, size_t count, Action spring);
  bool has_trap() const { return trap_.has_value(); }
  // Springs it now, between two turns.
  void SpringTrap();
  void Kill();

  node::Role role() const { return node_->role(); }
  node::Status status() const { return node_->status(); }
  std::vector<const node::Replica*> copies() const { return node_->copies(); }
  const sctp::Store& store() const { return node_->store(); }
  const SpoolThread& spool_thread() const { return spool_thread_; }
  // Adds the node's own counters to the run's coverage.
  void ReportCounters() const;

 private:
  struct Trap {
    Effect effect;
    size_t count;
    Action spring;
  };

  Instant Turn() override;
  void BeginStep() override;
  bool Wants(Source source) const override;
  void OnResumed() override;
  node::Config DrawShards(node::Config config);
  void Recover();
  void SetOutrunsWal(bool outruns);
  void ReportLoad();
  Instant ChargeProcessor();
  void ChargeTurn();
  void WatchLineage();
  void NoteRelay(const sctp::Datagram& datagram, bool outbound);
  void KeepTenure();
  void Exit();
  Machine& MateOn(Wire wire) const;
  template <typename Function>
  void Do(Effect effect, Function function);
  void Dial(ConnectionId id, Wire wire);
  void Adopt(ConnectionId id, std::shared_ptr<StreamEnd> end, Source source);
  void AdoptLink(ConnectionId id, const Path& path, Gateway& mate, ConnectionId mates_id);
  void OnLinkDatagram(ConnectionId id, Bytes datagram);
  Instant FlushLinks();
  void PostClosed(ConnectionId id, Source source);
  void KeepWatch();
  void Transmit(pair::Network network, Bytes heartbeat);

  void Write(Severity severity, std::string_view event, std::string_view message) override;
  uint64_t Next() override { return run_.dice.Next(); }
  void SendPacket(const sctp::Datagram& datagram) override;
  void SetFence(Instant deadline) override;
  void HoldAddresses(Side side, bool hold) override;
  void ProbeSegment() override;
  void Broadcast(ByteView message) override;
  void SendHeartbeat(pair::Network network, ByteView heartbeat) override;
  void RenewDeathNotice() override;
  ConnectionId OpenLink(pair::Network network) override;
  void Send(ConnectionId connection, ByteView bytes) override;
  size_t Backlog(ConnectionId connection) override;
  transport::Quality Measure(ConnectionId link) override;
  void Close(ConnectionId connection) override;
  void AskArbiter(const pair::ArbiterRequest& request) override;
  void AppendWal(uint64_t segment, replication::WalAppend append, uint64_t ticket) override;
  void TryDisk(size_t room) override;
  void RemoveWal(uint64_t first_segment, uint64_t end_segment) override;
  void NoteRevealed(const pair::Revealed& note) override;
  void OrderSpool(spool::Order order) override;
  void RunTogether(size_t tasks, absl::FunctionRef<void(size_t)> task) override;
  void Dispose(std::shared_ptr<void> garbage) override;

  Machine& machine_;
  Fabric& fabric_;
  std::string name_;
  SpoolThread spool_thread_;
  std::map<ConnectionId, std::function<void(Bytes)>> spool_calls_;
  std::optional<Trap> trap_;
  std::map<pair::Network, Bytes> last_heartbeats_;
  Bytes death_notice_;
  int loop_hold_ups_ = 0;
  bool holding_ = false;
  bool outruns_wal_ = false;        // It has given up disks that the plan has made too slow.
  bool changed_role_ = false;       // in this turn
  std::optional<Lineage> lineage_;  // of a primary
  std::vector<Action> held_;
  Instant asked_to_stop_at_ = kNever;
  ConnectionId last_connection_;
  std::map<ConnectionId, std::shared_ptr<StreamEnd>> streams_;  // for the link, these are the lifelines
  std::map<ConnectionId, LinkEnd> links_;
  Instant requests_read_at_ = kLongAgo;
  uint64_t charged_ = 0;
  WorkMeter meter_;
  bool has_recovered_ = false;
  Instant answered_promptly_at_ = run_.now();
  Instant disk_found_full_at_ = kLongAgo;  // by the latest trial
  std::set<ConnectionId> closed_;          // by the node, which must hear no more of them
  std::unique_ptr<node::Node> node_;
};

template <typename Function>
void Gateway::Do(Effect effect, Function function) {
  const WorkMeter::Exemption exemption;
  if (!holding_ && trap_ && (trap_->effect == effect || trap_->effect == Effect::kAny)) holding_ = --trap_->count == 0;
  if (holding_) {
    held_.push_back(std::move(function));
  } else {
    function();
  }
}

}  // namespace hitless::sim
