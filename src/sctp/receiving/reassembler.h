#pragma once

#include "sctp/context/context.h"
#include "sctp/context/ending.h"

namespace hitless::sctp {

// Turns DATA chunks into messages in stream order (RFC 9260, 6.5, 6.6 and 6.9). It keeps nothing of its own: it looks
// at the TCB, and records what follows.
//
// A chunk that fills a hole before a long queue is only held, so that its SACK waits for nothing. Its message and those
// behind it join the OwedDeliveries.
class Reassembler {
 public:
  Reassembler(Context& context, const Tcb& tcb) : context_(context), tcb_(tcb) {}

  // The chunk is new, there is room for it, and its stream exists.
  Outcome Accept(Tsn tsn, const wire::Data& data);
  // The same for one that is a whole message, and whose turn has come.
  void AcceptMessage(Tsn tsn, const wire::Data& data);
  // Delivers a slice of it. The rest is owed again.
  Outcome Deliver(const OwedDeliveries::Owed& owed);
  Outcome DeliverAllThatIsReady();
  // For an association that a predecessor may have left with deliveries owed.
  void InheritOwed();

 private:
  bool MustWaitForPace(Tsn tsn) const;
  // Delivers the message of that chunk, if it is still held and ready, and all that waited for it.
  Outcome DeliverFrom(Tsn tsn);
  std::vector<Tsn> ReadyBeginnings() const;  // of the messages whose turn has come, whole or not
  // Delivers the message around a held chunk if it is complete.
  Outcome TryToAssemble(Tsn tsn);
  Outcome DeliverWhatWaited(uint16_t stream);

  Context& context_;
  const Tcb& tcb_;
};

}  // namespace hitless::sctp
