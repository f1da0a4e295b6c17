#pragma once

#include "sctp/handshake/initiator.h"

namespace hitless::sctp {

// Visits every inherited association once, so that each peer hears from the successor without having to ask.
// Those that carried traffic last come first, and the pace keeps it from flooding the peers or the network.
class TakeoverSweep {
 public:
  TakeoverSweep(Context& context, Roster& roster, Initiator& initiator);

  // Returns when to be called again.
  Instant Step();

 private:
  void Visit(const Tcb& tcb, uint8_t repeats);

  Context& context_;
  Roster& roster_;
  Initiator& initiator_;
  std::vector<AssociationId> busiest_last_;
  size_t busy_visited_ = 0;
  AssociationId walked_;
  const AssociationId first_own_;
  Instant next_step_;
};

}  // namespace hitless::sctp
