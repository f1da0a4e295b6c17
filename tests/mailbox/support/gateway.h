#pragma once

#include <random>

#include "mailbox/server.h"
#include "replica.h"
#include "sctp/engine.h"
#include "spool/coordinator.h"
#include "spool/shelf.h"
#include "world/spool_folder.h"

namespace hitless::mailbox::testing {

class SeededRandom : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}
  uint64_t Next() override { return engine_(); }

 private:
  std::mt19937_64 engine_;
};

// A server with as little of a node around it as will do.
class Gateway : Outbox, Spools, EventLog, sctp::PacketSink {
 public:
  struct Pipe {
    Bytes to_client;
    Bytes gated;
    bool closed = false;
  };

  explicit Gateway(std::string pair = "site", uint64_t seed = 1, Duration ping_interval = frame::kPingInterval);

  // Each takes its state from `log`, and makes a cold start if that is empty.
  void Serve(Instant now, Lineage lineage, Epoch epoch, ByteView log = {});
  // Hands the state in `log` to the shelf.
  void Spool(Instant now, Lineage lineage, Epoch epoch, ByteView log, bool exact, bool is_partial = false);
  void GiveUp(const MachineId& machine) { coordinator_.Pass(spool::GiveUp{machine}); }
  void Withdraw(Instant now);

  bool serving() const { return engine_.has_value(); }
  // Not Replica::Close: the engine would go on referring to the association.
  void End(AssociationId id) { engine_->Abort(id); }

  ConnectionId Accept(std::string authenticated = "");
  // Ends a turn. Unless `gate_shut`, the follower has its facts at once and its output leaves.
  void Turn(Instant now);

  sctp::Config config;
  Counters counters;
  Server server;
  std::unique_ptr<Replica> replica;
  std::map<ConnectionId, Pipe> pipes;
  bool lacks_lease = false;
  bool gate_shut = false;
  bool from_wal = false;          // for the next Serve
  std::optional<Lineage> former;  // likewise
  sim::SpoolFolder folder;
  bool more_to_come = false;  // it claims to have a copy that is not spooled yet
  // Whichever is primary is side B in it. One without it waits only for a mate that it reaches, or while either claims
  // to have more.
  std::optional<Roll> roll;
  uint64_t spooled_index = 0;            // that the next copy has reached. Zero, as in a spool of version 2.0.0.
  LogStamp spooled_revealed;             // likewise
  spool::NamedCommits spooled_commits;   // likewise
  std::vector<MachineId> spooled_maker;  // likewise
  bool has_spares = false;
  bool has_old_mate = false;
  uint64_t wal_room = 0;
  uint64_t most_fetched_in_memory = 0;
  std::vector<KeptLineage> kept;              // as if its shelf had such copies
  std::vector<std::string> awaited_machines;  // as it tells every application
  // The other machine, while the two can reach each other.
  Gateway* mate = nullptr;
  bool cut_off = false;  // from its mate and the arbiter
  std::vector<std::string> alarms;
  std::vector<spool::Status> spools() const;
  const std::set<MachineId>& awaited() const { return coordinator_.awaited(); }
  ByteView replicated() const { return ByteView(replica->log).first(replicated_); }

 private:
  void TendSpools(Instant now);
  spool::Custody CustodyNow() const;
  void RunShelf();
  void Load(Instant now, Lineage lineage, ByteView log);

  void Send(ConnectionId id, ByteView frames) override { Append(pipes[id].gated, frames); }
  size_t Backlog(ConnectionId id) override { return pipes[id].to_client.size(); }
  GateMark Mark() override { return passed_.next(); }
  GateMark passed() override { return passed_; }
  bool has_lease() override { return !lacks_lease; }
  bool may_be_superseded() override { return cut_off; }
  void SendNow(ConnectionId id, ByteView frames) override { Append(pipes[id].to_client, frames); }
  void Close(ConnectionId id) override { pipes[id].closed = true; }
  SpoolListing List(const std::string& application) const override;
  void Ask(ConnectionId id, const std::string& application, const frame::SpoolRequest& request) override {
    coordinator_.Ask(id, application, request);
  }
  void Write(Severity severity, std::string_view event, std::string_view) override {
    if (severity == Severity::kAlarm) alarms.emplace_back(event);
  }
  void Send(const sctp::Datagram&) override {}
  void SendAfterBarrier(const sctp::Datagram&) override {}

  SeededRandom random_;
  sctp::Counters sctp_counters_;
  std::optional<sctp::Engine> engine_;
  spool::Shelf shelf_{folder, *this};
  spool::Coordinator coordinator_{*this,
                                  *this,
                                  {[this](spool::Order order) { shelf_.Execute(std::move(order)); },
                                   [this](ConnectionId id, ByteView answer) { server.OnSpoolAnswer(id, answer); }}};
  spool::Report report_;
  Lineage lineage_;
  Epoch epoch_;
  Instant inspect_at_;
  size_t replicated_ = 0;
  GateMark passed_;
  ConnectionId last_connection_;
};

}  // namespace hitless::mailbox::testing
