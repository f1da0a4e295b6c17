#pragma once

#include "sctp/context/work_pace.h"
#include "sctp/shards/association_table.h"

namespace hitless::sctp {

// Carries out the applications' aborts. Those that come faster than WorkPace allows are noted in the store, so that
// a successor finishes them, and the requests behind them do not wait.
class AbortSweep {
 public:
  AbortSweep(Context& context, AssociationTable& association_table)
      : context_(context), association_table_(association_table) {}

  void Abort(const Tcb& tcb);
  // The order must find its ports free, if their association has been aborted before it.
  void MakeWayFor(const Order& order);
  // Returns when to be called again.
  Instant Step();

 private:
  void Close(const Tcb& tcb);

  Context& context_;
  AssociationTable& association_table_;
  WorkPace pace_;
};

}  // namespace hitless::sctp
