#pragma once

#include <absl/functional/function_ref.h>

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
  void Pass(
      Instant confirmed_at, OutputGate& gate, absl::FunctionRef<bool(const sctp::Route&)> leaves_by_mate,
      absl::FunctionRef<void(ByteView)> on_passed = [](ByteView) {});
  // The mate has sent all that had passed by then.
  void OnMateHasSent(Instant passed_at);

  // For every other packet that is made. All copies of an INIT bear one tag, so they must get one answer: a refusal
  // that left after an INIT ACK would end the association. An INIT ACK withdraws those that wait here. One that a
  // paused mate may still hold cannot be withdrawn, so it is repeated in place of the INIT ACK. Those that
  // have left are for Refusals.
  bool Admits(const sctp::Datagram& datagram, Instant now) {
    return (waiting_.empty() && with_mate_.empty()) || Reconcile(datagram, now);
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

  bool Reconcile(const sctp::Datagram& datagram, Instant now);

  std::deque<Waiting> waiting_;
  std::deque<Waiting> with_mate_;  // each with the time at which it passed
};

}  // namespace hitless::replication
