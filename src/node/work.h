#pragma once

#include "log/link.h"
#include "node/packet_queue.h"
#include "node/status.h"
#include "pair/progress.h"
#include "sctp/types/sorted_packets.h"

namespace hitless::node {

class Primary;
class Standby;

// What a node does in one role: it is Joining, a Standby or the Primary. The defaults do nothing.
class Work {
 public:
  virtual ~Work() = default;

  virtual Primary* AsPrimary() { return nullptr; }
  virtual Standby* AsStandby() { return nullptr; }

  virtual void Expect(std::span<const sctp::Datagram>) const {}  // It fetches into the cache what they will need.
  virtual void OnPacket(const sctp::Datagram& datagram) = 0;
  // A batch that it does not take comes packet by packet.
  virtual bool TakesBatch(const sctp::SortedPackets&) const { return false; }
  virtual void OnBatch(std::unique_ptr<sctp::SortedPackets>) {}
  virtual bool has_packets_left() const { return false; }  // that it would rather process before it gets more
  virtual bool wants_packets() const { return true; }

  virtual void OnLinkOpened(ConnectionId) {}
  // Returns false for a message that breaks the protocol.
  virtual bool OnLinkMessage(ConnectionId, const link::Message&) { return false; }
  virtual void OnLinkClosed(ConnectionId) {}
  virtual std::optional<Session> session() const { return std::nullopt; }

  // Returns when it needs the next turn.
  virtual Instant EndTurn() { return kNever; }

  // The peers' packets that it could not pass on, for the next role.
  virtual PacketQueue TakeMissed() { return {}; }

  // Each of these has only what this role knows.
  virtual pair::Progress progress() const { return {}; }
  virtual void FillIn(pair::NodeStatus&) const {}
  virtual void FillIn(Status&) const {}
};

}  // namespace hitless::node
