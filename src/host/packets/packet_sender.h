#pragma once

#include <absl/functional/function_ref.h>

#include "base/event_log.h"
#include "host/loop/pool.h"
#include "host/packets/send_queue.h"
#include "host/system/clock.h"

namespace hitless::host {

// Sends the peers' packets. The loop puts each in its peer's send queue, and each queue is a job of the pool.
//
// Most of the cost is for the first packet to a peer, and those that follow it at once cost much less. So a packet
// that is in no hurry waits a moment for another to the same peer, if that peer is busy enough for one to be likely.
class PacketSender {
 public:
  using FenceClock = Instant (*)();

  PacketSender(Pool& pool, EventLog& log, FenceClock fence_clock = Now);

  // Each queue should have sockets of its own.
  unsigned queue_count() const { return static_cast<unsigned>(queues_.size()); }
  unsigned QueueFor(const IpAddress& peer) const { return QueueOf(PeerQueueOf(peer)); }
  void Queue(const OutgoingPacket& packet);
  // None of these waits for company. `blank_for` gives all but the datagram of those that go to one queue.
  void QueueAll(const sctp::SharedPackets& packets, absl::FunctionRef<OutgoingPacket(unsigned queue)> blank_for);
  // Hands what is due to the pool, and returns when to be called again.
  Instant Flush(Instant now);
  void set_wait_for_company(Duration wait) { wait_for_company_ = wait; }
  void set_in_gso_batches(bool in_gso_batches) { in_gso_batches_ = in_gso_batches; }

  // When the kernel will begin to drop our packets, unless the lease is renewed first. Around that time they are kept
  // back, and then wait for Flush again. After more than a brief lapse they are thrown away.
  void set_fence(Instant deadline);
  // Counts how often the fence has opened after more than that. A packet of an earlier opening is thrown away.
  uint32_t opening() const { return opening_; }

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

  Instant SendSome(SendQueue& queue);
  bool IsLeaseInDoubt() const;
  bool IsLeaseLost() const;
  void StopWaiting(unsigned peer_queue);
  Instant StopWaitsThatAreOver(Instant now);
  void Note(const SendOutcome& outcome);
  unsigned QueueOf(unsigned peer_queue) const { return peer_queue % queue_count(); }

  EventLog& log_;
  const FenceClock fence_clock_;
  Duration wait_for_company_{};
  uint64_t queued_ = 0;
  size_t most_backlog_ = 0;  // without a look at what the other threads have done since the last turn
  std::array<PeerQueue, kPeerQueues> peer_queues_;
  PeerQueueSet with_waiting_ = 0;
  PeerQueueSet hurried_ = 0;  // in this turn
  alignas(kCacheLine) std::atomic<uint64_t> taken_ = 0;
  std::atomic<uint64_t> lost_ = 0;
  alignas(kCacheLine) std::atomic<Instant> fence_ = kNever;
  std::atomic<uint32_t> opening_ = 0;
  std::atomic<bool> in_gso_batches_ = false;
  std::deque<SendQueue> queues_;
  std::deque<Pool::Job> jobs_;  // one for each queue
};

}  // namespace hitless::host
