#pragma once

#include "mailbox/protocol.h"
#include "mailbox/store.h"

namespace hitless::sctp {
class Engine;
}

namespace hitless::mailbox {

// Where the server's frames go.
class Outbox {
 public:
  virtual ~Outbox() = default;
  // Through the gate, and so dropped if the node is deposed first.
  virtual void Send(ConnectionId connection, ByteView whole_frames) = 0;
  // As in replication::OutputGate.
  virtual GateMark Mark() = 0;
  virtual GateMark passed() = 0;
  // Whether another lineage may have begun meanwhile. The gate of a lone primary does not rule that out.
  virtual bool may_be_superseded() = 0;
  // Past the gate: roles and refusals, which promise nothing, and deliveries whose mark has passed.
  virtual void SendNow(ConnectionId connection, ByteView whole_frames) = 0;
  virtual size_t Backlog(ConnectionId connection) = 0;  // bytes that have passed the gate, and wait to be sent
  virtual void Close(ConnectionId connection) = 0;
};

// The way to the pair's spools. It outlasts every service, and sees to the gate itself.
class Spools {
 public:
  virtual ~Spools() = default;
  virtual SpoolListing List(const std::string& application) const = 0;
  // Server::OnSpoolAnswer follows.
  virtual void Ask(ConnectionId connection, const std::string& application, const frame::SpoolRequest& request) = 0;
};

// The state that a node serves applications from.
struct Service {
  Lineage lineage;
  Epoch epoch;
  Store& store;
  sctp::Store& associations;
  Recorder& recorder;
  sctp::Engine& engine;
  bool from_wal = false;          // Version 1 has resumed a WAL, which may have forgotten an offer.
  std::optional<Lineage> former;  // the lineage that this one replaced
};

}  // namespace hitless::mailbox
