#pragma once

#include <deque>

#include "base/time.h"
#include "replication/output_gate.h"

namespace hitless::replication {

// Holds the packets that deny an association, such as an out-of-the-blue ABORT.
//
// They reveal no fact, so the gate alone would let a deposed primary abort an association that its successor has
// opened. Each waits here for proof that this node was still primary after the packet that it answers had arrived.
class Barrier {
 public:
  void Hold(const sctp::Datagram& datagram, Instant now);
  // A round trip begun at `confirmed_at` has found this node to be primary. The packets go on to the gate, since
  // the association's end may itself be a fact that is not yet committed.
  void Pass(Instant confirmed_at, OutputGate& gate);

  // For every other packet that is made. An INIT ACK withdraws the refusals of earlier copies of its INIT, which bear
  // the same tag, and would leave after it.
  void OnSent(const sctp::Datagram& datagram) {
    if (!waiting_.empty()) WithdrawRefusals(datagram.packet);
  }
  // Forgets the packets for which `is_overtaken` holds.
  void DropIf(auto&& is_overtaken) {
    std::erase_if(waiting_, [&](const Waiting& waiting) {
      return is_overtaken(sctp::Datagram{waiting.route, waiting.packet});
    });
  }

  // When the oldest waiting packet was made; kNever if there is none.
  Instant oldest() const { return waiting_.empty() ? kNever : waiting_.front().made_at; }

 private:
  struct Waiting {
    Instant made_at;
    sctp::Route route;
    Bytes packet;
  };

  void WithdrawRefusals(ByteView sent);

  std::deque<Waiting> waiting_;
};

}  // namespace hitless::replication
