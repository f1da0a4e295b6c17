#pragma once

#include "sctp/context/context.h"
#include "sctp/context/ending.h"

namespace hitless::sctp {

// Turns DATA chunks into messages in stream order (RFC 9260, 6.5, 6.6 and 6.9). It keeps nothing of its own: it looks
// at the TCB, and records what follows.
class Reassembler {
 public:
  Reassembler(Context& context, const Tcb& tcb) : context_(context), tcb_(tcb) {}

  // The chunk is new, there is room for it, and its stream exists.
  Outcome Accept(Tsn tsn, const wire::Data& data);
  // The same for one that is a whole message, and whose turn has come.
  void AcceptMessage(Tsn tsn, const wire::Data& data);

 private:
  // Delivers the message around a held chunk if it is complete.
  Outcome TryToAssemble(Tsn tsn);
  Outcome DeliverWhatWaited(uint16_t stream);

  Context& context_;
  const Tcb& tcb_;
};

}  // namespace hitless::sctp
