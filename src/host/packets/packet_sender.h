#pragma once

#include "base/event_log.h"
#include "base/time.h"
#include "host/packets/send_pool.h"

namespace hitless::host {

// Sends the packets of each turn. That costs the kernel several times what making them cost us, so all but a few at a
// time go to helper threads, if there are any.
//
// Most of the cost is for the first packet to a peer, and those that follow it at once cost much less. So a packet
// that is in no hurry waits a moment for another to the same peer, if that peer is busy enough for one to be likely.
class PacketSender {
 public:
  PacketSender(unsigned helpers, EventLog& log)
      : log_(log), pool_(helpers, [this](const SendOutcome& outcome) { Note(outcome); }) {}

  void Queue(const OutgoingPacket& packet, bool may_wait);
  // Works for a millisecond at most, and returns when to be called again.
  Instant Flush(Instant now);
  SendPool& pool() { return pool_; }

  size_t backlog() const { return pool_.backlog() + unsubmitted_; }
  uint64_t packets_queued() const { return queued_; }
  uint64_t packets_lost() const { return lost_; }

 private:
  struct Lane {
    PacketList packets;
    Instant hurried_at = kLongAgo;
    Instant due = kNever;
  };

  void WeighLoad(Instant now);
  Instant SubmitWhatIsDue(Instant now);
  void Note(const SendOutcome& outcome);

  EventLog& log_;
  uint64_t queued_ = 0;
  std::atomic<uint64_t> lost_ = 0;
  Instant weighed_since_ = kLongAgo;
  uint64_t queued_by_then_ = 0;
  std::array<Lane, kLanes> lanes_;
  LaneSet filled_ = 0;
  LaneSet hurried_ = 0;
  size_t unsubmitted_ = 0;
  SendPool pool_;
};

}  // namespace hitless::host
