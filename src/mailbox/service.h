#pragma once

#include "base/deferred_bytes.h"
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
  virtual bool has_lease() = 0;  // While it has, the mate cannot have taken over.
  // Past the gate: roles and refusals, which promise nothing, and deliveries whose mark has passed.
  virtual void SendNow(ConnectionId connection, ByteView whole_frames) = 0;
  virtual void SendDeferred(ConnectionId connection, std::unique_ptr<DeferredBytes> whole_frames) {  // likewise
    SendNow(connection, whole_frames->Make());
  }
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
  bool from_wal = false;          // A WAL may have forgotten offering what it holds.
  std::optional<Lineage> former;  // the lineage that this one replaced
};

}  // namespace hitless::mailbox
