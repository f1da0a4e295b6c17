#pragma once

#include <deque>

#include "base/event_log.h"
#include "host/packets/outgoing_batch.h"
#include "host/system/worker.h"

namespace hitless::host {

// Sends the packets of each turn. That costs the kernel several times what making them cost us, so under load it is
// shared out to helper threads. A few packets are cheaper to send at once than to wake a helper for.
class PacketSender {
 public:
  PacketSender(unsigned helpers, EventLog& log);

  void Queue(int socket, const sctp::Datagram& datagram, uint32_t mark);
  // Works for a millisecond at most. Returns true if it should be called again without sleeping.
  bool Flush();

  // More is waiting than will leave in a few milliseconds, so no more input should be taken.
  bool congested() const;
  uint64_t packets_queued() const { return queued_; }
  uint64_t packets_lost() const { return lost_; }

 private:
  using SharedBatch = std::shared_ptr<const OutgoingBatch>;

  size_t HelpersBacklog() const;
  void Note(OutgoingBatch::Losses losses);

  EventLog& log_;
  uint64_t queued_ = 0;
  std::atomic<uint64_t> lost_ = 0;
  std::deque<std::shared_ptr<OutgoingBatch>> batches_;
  // By helper: the packets in the batches that it has yet to go through.
  std::vector<std::atomic<size_t>> backlogs_;
  std::deque<Worker<SharedBatch>> helpers_;
};

}  // namespace hitless::host
