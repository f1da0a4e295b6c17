#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "base/deferred_bytes.h"
#include "base/event_log.h"
#include "base/names.h"
#include "base/random.h"
#include "pair/config.h"
#include "pair/heartbeat.h"
#include "pair/record.h"
#include "replication/wal_format.h"
#include "sctp/types/packet_list.h"
#include "spool/orders.h"
#include "transport/quality.h"

namespace hitless::node {

// Everything that a node does to the world: Linux in production, a model in the simulator.
// No call but RunTogether blocks or calls back into the node, and bytes are copied before it returns.
class Environment : public EventLog, public Random {
 public:
  // To a peer, from route.local. Packets between the same two SCTP ports and addresses leave in order.
  virtual void SendPacket(const sctp::Datagram& datagram) = 0;
  // Likewise, but a host with threads keeps a reference in place of copies.
  virtual void SendPackets(const sctp::SharedPackets& packets) {
    for (const sctp::Datagram& datagram : packets->datagrams) SendPacket(datagram);
  }

  // From `deadline` on, this host's kernel lets out no packet of ours, and no ARP or neighbour discovery for a
  // service address. It starts in the past. A packet handed over before the fence closed stays in when it reopens,
  // unless the lease only lapsed for a moment.
  virtual void SetFence(Instant deadline) = 0;
  // Takes and announces, or gives up, the service addresses of `side`. At the start none is held.
  // Holding what is already held announces it again.
  virtual void HoldAddresses(Side side, bool hold) = 0;
  // Asks the peers' segment who has the mate's address, claiming nothing; see Node::OnSegmentAnswered.
  virtual void ProbeSegment() = 0;

  // One authenticated datagram to the mate. It may be lost, repeated or late.
  virtual void SendHeartbeat(pair::Network network, ByteView heartbeat) = 0;
  // One authenticated frame to the pair's gateways on each of this machine's segments, whatever the fence and the
  // tenure say. See pair::Search and Node::OnBroadcast.
  virtual void Broadcast(ByteView /*message*/) {}
  // Node::DeathNotice has changed. Once this returns, the former one must never be sent.
  virtual void RenewDeathNotice() {}

  // Dials an authenticated, encrypted byte stream to the mate. Node::OnLinkOpened or OnLinkClosed follows.
  virtual ConnectionId OpenLink(pair::Network network) = 0;
  virtual transport::Quality Measure(ConnectionId link) = 0;
  // These three serve the link's connections and the applications'. A closed one is ignored.
  virtual void Send(ConnectionId connection, ByteView bytes) = 0;
  virtual size_t Backlog(ConnectionId connection) = 0;  // bytes that wait for room to be sent
  virtual void Close(ConnectionId connection) = 0;      // after one try to write them; the node is not told
  // As Send, but a host with threads keeps a reference in place of a copy.
  virtual void SendShared(ConnectionId connection, const SharedBytes& bytes) { Send(connection, bytes.Flat()); }
  virtual void SendDeferred(ConnectionId id, std::unique_ptr<DeferredBytes> bytes) { Send(id, bytes->Make()); }

  // For the operator's hook, which must hear of a role however short it is.
  virtual void ReportRole(pair::Role) {}

  virtual void AskArbiter(const pair::ArbiterRequest& request) = 0;
  // From now on, requests go to the arbiter of the last Node::OfferArbiter.
  virtual void SwitchArbiter() {}

  // WAL operations take effect in order. The first append to a segment creates it; segment numbers grow.
  // Node::OnWalSynced(ticket) follows once this append and all before it are durable. After a failure
  // (Node::OnWalFailed) nothing more is written to that segment, and none of its later tickets is reported.
  virtual void AppendWal(uint64_t segment, replication::WalAppend append, uint64_t ticket) = 0;
  virtual void RemoveWal(uint64_t first_segment, uint64_t end_segment) = 0;
  // That segment, of an earlier process, is damaged. Its removal takes it out of the WAL, but keeps its bytes.
  virtual void PreserveWal(uint64_t /*segment*/) {}
  // The next process is told, by Node::RecallRevealed, unless the machine boots first.
  virtual void NoteRevealed(const pair::Revealed&) {}
  // Writes and syncs a little beside the WAL, and looks whether the WAL could grow to `room` bytes in all.
  // Node::OnDiskTried follows, unless the disk hangs. So does OnDiskMeasured, if the free room is known.
  virtual void TryDisk(size_t room) = 0;

  // For the machine's spool::Shelf, which carries out orders in turn. Node::OnSpoolReport follows each.
  virtual void OrderSpool(spool::Order order) = 0;

  // Calls `task` once with each number below `tasks`, in any order or at the same time, and returns when all calls
  // have. Task 0 runs on the caller's thread, and it alone may use the environment.
  virtual void RunTogether(size_t tasks, absl::FunctionRef<void(size_t)> task) {
    for (size_t number = 0; number < tasks; ++number) task(number);
  }

  // Destroys `garbage` where that holds up nothing: freeing gigabytes would look like a pause to the mate.
  virtual void Dispose(std::shared_ptr<void> garbage) = 0;
};

}  // namespace hitless::node
