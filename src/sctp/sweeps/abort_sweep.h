#pragma once

#include <absl/functional/function_ref.h>

#include "sctp/shards/association_table.h"

namespace hitless::sctp {

// Carries out the applications' aborts. Those that come faster than WorkPace allows are noted in the store, so that
// a successor finishes them, and the requests behind them do not wait.
class AbortSweep {
 public:
  AbortSweep(Context& context, AssociationTable& association_table)
      : context_(context), association_table_(association_table) {}

  void Abort(const Tcb& tcb);
  // A Connect must find free what the aborts before it have given up. Each of these ends one association at most.
  void MakeRoomFor(const std::string& application, const Order& order);
  bool FreePortsFor(const Order& order);  // Returns whether it has.
  // Returns when to be called again.
  Instant Step();

 private:
  bool CloseFirst(absl::FunctionRef<bool(const Tcb&)> is_in_the_way);  // of those that wait
  bool IsDue() const { return association_table_.next_paced_close_at() <= context_.now; }
  void Close(const Tcb& tcb);

  Context& context_;
  AssociationTable& association_table_;
};

}  // namespace hitless::sctp
