#pragma once

#include "host/arbiter/arbiter.h"
#include "host/daemon/arbiter_complaints.h"
#include "host/daemon/side_addresses.h"
#include "host/death_watch.h"
#include "host/heartbeat_socket.h"
#include "host/kernel/kernel.h"
#include "host/loop/core_watch.h"
#include "host/loop/headroom.h"
#include "host/loop/pool.h"
#include "host/packets/peer_network.h"
#include "host/search/search_sockets.h"
#include "host/spool/spool_thread.h"
#include "host/streams/connections.h"
#include "host/system/free_memory.h"
#include "host/system/secure_random.h"
#include "host/wal/revealed_note.h"
#include "host/wal/wal.h"
#include "node/node.h"

namespace hitless::host {

// A node on Linux: feeds it what the loop finds, and carries out what it asks. For the loop's thread.
class Gateway final : private node::Environment, private Connections::Observer {
 public:
  // `config` must outlive it, and its folders must be ours. `log` is used from several threads.
  Gateway(const Config& config, EventLoop& loop, EventLog& log);

  // Takes charge of the kernel, reads the WAL and opens the sockets.
  absl::Status Start();

  // The loop calls these three in turn. Under load it takes packets and requests only in *rounds*, so that they gather
  // meanwhile. The mate, the disk and the arbiter are heard between rounds too.
  void Wait(Instant due);
  void TakeInput(Instant now);
  // Runs the node, and writes its output. Returns when to call it again.
  Instant Turn();
  Headroom::Work work() const;
  bool stands_still() const { return helper_hangs_; }

  void OnReconfigured();
  // It has answered as `store`. If it is `elsewhere`, the node says when to ask it.
  void ReplaceArbiter(std::shared_ptr<arbiter::Arbiter> arbiter, uint64_t store, bool elsewhere);

  void WatchRole(std::function<void(node::Role)> on_role) { on_role_ = std::move(on_role); }

  Wal& wal() { return wal_; }
  SpoolThread& spools() { return spools_; }
  arbiter::Arbiter* arbiter_client() { return arbiter_.get(); }  // null for a single gateway
  node::Node& node() { return node_; }
  PeerNetwork& peers() { return peers_; }
  Acceptor& acceptor() { return connections_.acceptor(); }  // for any thread
  std::span<const std::unique_ptr<HeartbeatSocket>> heartbeats() const { return heartbeats_; }
  void RepeatSlowChecks(Instant now);  // for an operator
  const kernel::Kernel& kernel() const { return *kernel_; }

 private:
  Urgency heed() const;
  absl::Status MeetMateAndArbiter();
  Instant HearMateUntilNow();
  bool WaitsForHungHelper(Instant now);
  void Note(node::Node::Input input);
  bool IsNodeDue();
  Instant RunNode(Instant now);
  flow::HostLoad MeasureLoad(Instant now);
  size_t MeasureWaste(Instant now);
  void FollowHost(Instant now);
  void OnSpoolReport(const spool::Report& report);
  void RepeatRouteTrials(Instant now);
  void RunDiskTrial(size_t room);
  void MeasureDisk();

  void Write(Severity severity, std::string_view event, std::string_view message) override;
  uint64_t Next() override { return random_.Next(); }
  void SendPacket(const sctp::Datagram& datagram) override {
    kernel_->BeforeSending(datagram);
    peers_.Send(datagram, kernel_->mark());
  }
  void SendPackets(const sctp::SharedPackets& packets) override { peers_.SendAll(packets, kernel_->mark()); }
  void SetFence(Instant deadline) override;
  void HoldAddresses(Side side, bool hold) override { kernel_->HoldAddresses(side, hold); }
  void ProbeSegment() override { kernel_->ProbeSegment(); }
  void SendHeartbeat(pair::Network network, ByteView heartbeat) override;
  void Broadcast(ByteView message) override {
    if (search_) search_->Send(message);
  }
  void RenewDeathNotice() override;
  ConnectionId OpenLink(pair::Network network) override { return connections_.OpenLink(network); }
  void Send(ConnectionId connection, ByteView bytes) override { connections_.Send(connection, bytes); }
  void SendShared(ConnectionId id, const SharedBytes& bytes) override { connections_.Send(id, bytes); }
  void SendDeferred(ConnectionId id, std::unique_ptr<DeferredBytes> bytes) override {
    connections_.Send(id, std::move(bytes));
  }
  size_t Backlog(ConnectionId connection) override { return connections_.Backlog(connection); }
  transport::Quality Measure(ConnectionId connection) override { return connections_.Measure(connection); }
  void Close(ConnectionId connection) override { connections_.Close(connection); }
  void ReportRole(node::Role role) override { on_role_(role); }
  void AskArbiter(const pair::ArbiterRequest& request) override;
  // What the old one was asked is never answered, which the node allows for.
  void SwitchArbiter() override { Dispose(std::exchange(arbiter_, std::exchange(next_arbiter_, nullptr))); }
  void AppendWal(uint64_t segment, replication::WalAppend append, uint64_t ticket) override;
  void RemoveWal(uint64_t first, uint64_t end) override { wal_.Remove(first, end); }
  void NoteRevealed(const pair::Revealed& note) override { revealed_.Write(note); }
  void PreserveWal(uint64_t segment) override { wal_.Preserve(segment); }
  void TryDisk(size_t room) override {
    // The reserve is for a backlog, its answers and a new snapshot. A disk without that much room is still fit.
    const log::Replica& copy = *node_.copies().front();
    const size_t held = copy.associations.inbound_bytes() + copy.associations.outbound_bytes();
    wal_.Restock(node_.stopping(), 3 * (held + copy.standing_bytes()));
    disk_trials_.Push(room);
  }
  void OrderSpool(spool::Order order) override {
    connections_.FinishDeferred();
    spools_.Push(std::move(order));
  }
  void RunTogether(size_t tasks, absl::FunctionRef<void(size_t)> task) override { pool_.RunTogether(tasks, task); }
  void Dispose(std::shared_ptr<void> garbage) override {
    connections_.FinishDeferred();
    disposal_.Push(std::move(garbage));
  }

  void OnOpened(Party party, ConnectionId id, std::string identity) override;
  void OnBytes(Party party, ConnectionId id, ByteView bytes) override;
  void OnFrames(ConnectionId id, size_t bytes, std::span<mailbox::ReadFrame> frames) override;
  void OnClosed(Party party, ConnectionId id) override;
  void OnHungUp(Party party, ConnectionId id) override;
  bool WantsRequests() const override { return node_.WantsRequests(); }

  const Config& config_;
  EventLoop& loop_;
  EventLog& log_;
  SecureRandom random_;
  const std::filesystem::path state_dir_ = config_.state_dir;  // for other threads: a reload writes `config_`
  Worker<std::shared_ptr<void>> disposal_;
  Wal wal_;
  RevealedNote revealed_;
  // It takes the room that a trial must find, or zero for a measurement alone.
  Worker<size_t> disk_trials_{"wal-trial", [this](std::span<size_t> rooms) {
                                const size_t room = std::ranges::max(rooms);
                                room > 0 ? RunDiskTrial(room) : MeasureDisk();
                              }};
  size_t wal_bytes_until_measured_ = WalFile::kSize;
  SpoolThread spools_;
  CourierConnections couriers_;
  Pool pool_{config_.threads};
  PeerNetwork peers_;
  Connections connections_;
  std::vector<std::unique_ptr<HeartbeatSocket>> heartbeats_;  // by Network; none for a single gateway
  std::unique_ptr<SearchSockets> search_;
  CoreWatch cores_;
  FreeMemory free_memory_;
  size_t wasted_memory_ = 0;
  Instant waste_measured_at_ = kLongAgo;
  Instant turn_began_at_ = kLongAgo;
  Instant node_due_ = kLongAgo;
  Instant next_round_at_ = kLongAgo;
  bool gathers_ = false;  // The load is left for the next round.
  bool awaits_more_pings_ = false;
  Instant heard_until_ = kLongAgo;
  bool helper_hangs_ = false;
  Instant hang_found_at_;
  bool has_bare_ip_ = false;
  Instant bare_ip_tried_at_ = kLongAgo;
  uint64_t interfaces_renewed_ = 0;
  Instant routes_tried_at_ = Now();
  ArbiterComplaints complaints_{log_};
  std::shared_ptr<arbiter::Arbiter> arbiter_;
  std::shared_ptr<arbiter::Arbiter> next_arbiter_;
  std::unique_ptr<kernel::Kernel> kernel_;
  SideAddresses side_addresses_;
  std::unique_ptr<DeathWatch> death_watch_;
  std::function<void(node::Role)> on_role_ = [](node::Role) {};
  node::Node node_;
};

}  // namespace hitless::host
