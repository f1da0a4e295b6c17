#include "sctp/sweeps/abort_sweep.h"

namespace hitless::sctp {

void AbortSweep::Abort(const Tcb& tcb) {
  const absl::btree_set<AssociationId>& waiting = context_.store.to_abort();
  if (waiting.contains(tcb.id)) return;
  const bool is_due = waiting.empty() && pace_.due_at() <= context_.now;
  if (is_due || context_.recorder.format() < FormatLevel::k3_1) return Close(tcb);
  context_.recorder.Record(AbortOrdered{tcb.id});
}

void AbortSweep::MakeWayFor(const Order& order) {
  if (order.kind != Order::Kind::kConnect) return;
  for (const IpAddress& address : order.addresses) {
    for (const Transport transport : {Transport::kUdp, Transport::kIp}) {
      const Tcb* const tcb = context_.store.table().FindByEndpoint({address, order.port, order.local_port, transport});
      if (tcb != nullptr && context_.store.to_abort().contains(tcb->id)) Close(*tcb);
    }
  }
}

Instant AbortSweep::Step() {
  const absl::btree_set<AssociationId>& waiting = context_.store.to_abort();
  if (!waiting.empty() && pace_.due_at() <= context_.now) association_table_.Settle();
  while (!waiting.empty() && pace_.due_at() <= context_.now) Close(*context_.store.table().Find(*waiting.begin()));
  return waiting.empty() ? kNever : pace_.due_at();
}

void AbortSweep::Close(const Tcb& tcb) {
  pace_.Charge(context_.now, WorkPace::OfClosing(tcb));
  association_table_.Close(tcb, {CloseReason::kApplicationAborted, "the application aborted it",
                                 Objection{wire::CauseCode::kUserInitiatedAbort}});
}

}  // namespace hitless::sctp
