#pragma once

#include <deque>

#include "host/loop/event_loop.h"
#include "host/loop/pool.h"
#include "host/packets/packet_source.h"
#include "sctp/types/sorted_packets.h"

namespace hitless::host {

// Returns whether the node is ready for more in this turn.
using BatchHandler = std::function<bool(std::unique_ptr<sctp::SortedPackets>)>;

// Brings the packets of established associations from one socket or ring to the loop, in order.
//
// Usually the loop reads the socket itself. When packets pour in, that would take a sixth of its time, so another
// thread reads it, and hands over batches that the loop passes to the shards unread.
class Intake {
 public:
  enum class Mode : uint8_t {
    kWatched,    // A packet wakes the loop.
    kPolled,     // It waits for a turn that the loop makes anyway, which comes with each heartbeat to the mate.
    kOffloaded,  // The pool reads it.
  };

  // Unless it is watched, an empty socket is read again only after `between_reads`. The references must outlive it.
  Intake(PacketSource source, Duration between_reads, Pool& pool, EventLoop& loop, ReceiveSpace& space,
         const BatchHandler& handler);

  // Call it in every turn.
  void SetMode(Mode mode);
  void Poll(Instant now);

  // How long the pool has been due to read it.
  Duration WaitForPool(Instant now) const { return reader_ ? reader_->Lateness(now) : 0s; }
  // How long ago the oldest packet arrived that the loop had no time for.
  Duration wait(Instant now) const { return now - std::min(left_since_, now); }

 private:
  struct Batch {
    std::unique_ptr<sctp::SortedPackets> packets;
    Instant arrived_at;
  };

  void ReadSocket();
  void ReadBatches();
  Instant ReadForLoop();
  void HandOver(std::span<const sctp::Datagram> datagrams);

  const PacketSource source_;
  const Duration between_reads_;
  Pool& pool_;
  EventLoop& loop_;
  ReceiveSpace& space_;
  const BatchHandler& handler_;
  Mode mode_ = Mode::kPolled;
  std::optional<Watch> socket_watch_;
  Instant polled_at_ = kLongAgo;
  Instant left_since_ = kNever;
  std::deque<Batch> taken_;

  alignas(kCacheLine) Mutex mutex_;
  std::vector<Batch> arrived_;
  std::atomic<size_t> unread_bytes_ = 0;  // the memory of the batches that the loop has yet to take
  Watch bell_;
  std::optional<Pool::Job> reader_;  // While there is one, the loop leaves the socket alone.
};

}  // namespace hitless::host
