#pragma once

#include "sctp/handshake/initiator.h"

namespace hitless::sctp {

// Visits every inherited association once, so that each peer hears from the successor without having to ask.
// The pace keeps it from flooding the peers or the network, and there are three rounds:
//
// 1. the doubtful ones, whose last output may have died with the predecessor, or had yet to be made;
// 2. those that carried traffic last;
// 3. all the others, as far as may be in the same order. No message waits for these, so they yield to a backlog.
class TakeoverSweep {
 public:
  TakeoverSweep(Context& context, AssociationTable& association_table, Initiator& initiator);

  // Returns when to be called again.
  Instant Step();

 private:
  void Begin();
  void VisitDoubtful();
  void VisitListed(size_t most, size_t end, Association::Wakening wakening);
  void VisitQuiet(size_t most);
  void Visit(const Tcb& tcb, Association::Wakening wakening);

  Context& context_;
  AssociationTable& association_table_;
  Initiator& initiator_;
  std::optional<std::vector<TcbTable::Urgency>> listed_;
  size_t doubtful_ = 0;  // at the front of those
  size_t doubtful_visited_ = 0;
  size_t visited_ = 0;
  AssociationId walked_;
  const AssociationId first_own_;
  Instant next_step_;
};

}  // namespace hitless::sctp
