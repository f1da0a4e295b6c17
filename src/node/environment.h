#pragma once

#include "base/deferred_bytes.h"
#include "log/environment.h"
#include "pair/config.h"
#include "pair/heartbeat.h"
#include "pair/record.h"
#include "sctp/types/packet_list.h"
#include "spool/orders.h"

namespace hitless::node {

// A node is built around its log, and uses nearly all of that layer. These three are its own, and hide the log's.
using namespace log;
struct Config;
struct Context;
struct Counters;

// Everything that a node does to the world: Linux in production, a model in the simulator.
// No call but RunTogether blocks or calls back into the node, and bytes are copied before it returns.
class Environment : public log::Environment {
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
  virtual void SendDeferred(ConnectionId id, std::unique_ptr<DeferredBytes> bytes) { Send(id, bytes->Make()); }

  // For the operator's hook, which must hear of a role however short it is.
  virtual void ReportRole(pair::Role) {}

  virtual void AskArbiter(const pair::ArbiterRequest& request) = 0;
  // From now on, requests go to the arbiter of the last Node::OfferArbiter.
  virtual void SwitchArbiter() {}

  // That segment, of an earlier process, is damaged. Its removal takes it out of the WAL, but keeps its bytes.
  virtual void PreserveWal(uint64_t /*segment*/) {}
  // Writes and syncs a little beside the WAL, and looks whether the WAL could grow to `room` bytes in all.
  // Node::OnDiskTried follows, unless the disk hangs. So does OnDiskMeasured, if the free room is known.
  virtual void TryDisk(size_t room) = 0;

  // For the machine's spool::Shelf, which carries out orders in turn. Node::OnSpoolReport follows each.
  virtual void OrderSpool(spool::Order order) = 0;
};

}  // namespace hitless::node
