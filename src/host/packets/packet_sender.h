#pragma once

#include "base/event_log.h"
#include "host/packets/send_pool.h"

namespace hitless::host {

// Sends the packets of each turn. That costs the kernel several times what making them cost us, so all but a few at a
// time go to helper threads, if there are any.
class PacketSender {
 public:
  PacketSender(unsigned helpers, EventLog& log)
      : log_(log), pool_(helpers, [this](const PacketList::Outcome& outcome) { Note(outcome); }) {}

  void Queue(const OutgoingPacket& packet);
  // Works for a millisecond at most. Returns true if it should be called again without sleeping.
  bool Flush();

  size_t backlog() const { return unflushed_.size() + under_way_.size() + pool_.backlog(); }
  uint64_t packets_queued() const { return queued_; }
  uint64_t packets_lost() const { return lost_; }

 private:
  void Note(const PacketList::Outcome& outcome);

  EventLog& log_;
  uint64_t queued_ = 0;
  std::atomic<uint64_t> lost_ = 0;
  PacketList unflushed_;
  PacketList under_way_;  // from this thread; a list is only emptied or only filled, so that it cannot grow for ever
  SendPool pool_;
};

}  // namespace hitless::host
