#pragma once

#include <absl/functional/function_ref.h>

#include "base/event_log.h"
#include "host/packets/packet_threads.h"

namespace hitless::host {

// The loop's end of sending: it puts each packet in its peer's send queue.
//
// Most of the cost is for the first packet to a peer, and those that follow it at once cost much less. So a packet
// that is in no hurry waits a moment for another to the same peer, if that peer is busy enough for one to be likely.
class PacketSender {
 public:
  PacketSender(unsigned threads, EventLog& log, PacketThreads::Receive receive,
               PacketThreads::FenceClock fence_clock = Now)
      : log_(log), threads_(threads, std::bind_front(&PacketSender::Note, this), std::move(receive), fence_clock) {}

  // Each queue should have sockets of its own.
  unsigned QueueFor(const IpAddress& peer) const { return QueueOf(PeerQueueOf(peer)); }
  void Queue(const OutgoingPacket& packet);
  // None of these waits for company. `blank_for` gives all but the datagram of those that go to one queue.
  void QueueAll(const sctp::SharedPackets& packets, absl::FunctionRef<OutgoingPacket(unsigned queue)> blank_for);
  // Works for a millisecond at most, and returns when to be called again.
  Instant Flush(Instant now);
  void set_wait_for_company(Duration wait) { wait_for_company_ = wait; }
  PacketThreads& threads() { return threads_; }

  size_t backlog() const { return queued_ - taken_; }
  uint64_t packets_queued() const { return queued_; }
  uint64_t packets_lost() const { return lost_; }

 private:
  struct PeerQueue {
    std::vector<OutgoingPacket> waiting;  // Their bytes follow each other in `bytes`.
    Bytes bytes;
    Instant hurried_at = kLongAgo;
    Instant due = kNever;
  };

  void StopWaiting(unsigned peer_queue);
  Instant StopWaitsThatAreOver(Instant now);
  void Note(const SendOutcome& outcome);
  unsigned QueueOf(unsigned peer_queue) const { return peer_queue % threads_.queue_count(); }

  EventLog& log_;
  Duration wait_for_company_{};
  uint64_t queued_ = 0;
  size_t most_backlog_ = 0;  // without a look at what the other threads have done since the last turn
  std::array<PeerQueue, kPeerQueues> peer_queues_;
  PeerQueueSet with_waiting_ = 0;
  PeerQueueSet hurried_ = 0;  // in this turn
  alignas(kCacheLine) std::atomic<uint64_t> taken_ = 0;
  std::atomic<uint64_t> lost_ = 0;
  PacketThreads threads_;
};

}  // namespace hitless::host
