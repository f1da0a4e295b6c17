#include "sctp/sweeps/abort_sweep.h"

#include "sctp/handshake/admission.h"

namespace hitless::sctp {

void AbortSweep::Abort(const Tcb& tcb) {
  const absl::btree_set<AssociationId>& waiting = context_.store.to_abort();
  if (waiting.contains(tcb.id)) return;
  const bool is_due = waiting.empty() && IsDue();
  if (is_due || context_.recorder.format() < FormatLevel::k3_1) return Close(tcb);
  context_.recorder.Record(AbortOrdered{tcb.id});
}

void AbortSweep::MakeRoomFor(const std::string& application, const Order& order) {
  if (order.kind != Order::Kind::kConnect || context_.store.to_abort().empty()) return;
  const IpAddress& address = order.addresses.front();
  const bool is_peer_full = IsPeerFull(context_, address, context_.config.pools.contains(application));
  if (!is_peer_full && context_.store.table().size() < context_.config.max_associations) return;
  // Another peer's end helps too, unless this peer has a limit of its own.
  const PeerAccount* const account = AccountOf(context_, address);
  if (is_peer_full && CloseFirst([&](const Tcb& tcb) { return tcb.account.account.get() == account; })) return;
  CloseFirst([](const Tcb&) { return true; });
}

bool AbortSweep::FreePortsFor(const Order& order) {
  const auto is_in_the_way = [&](const Tcb& tcb) {
    const auto has = [&](const IpAddress& address) { return tcb.addresses.IndexOf(address).has_value(); };
    return tcb.identity.peer_port == order.port &&
           (order.local_port == 0 || tcb.identity.local_port == order.local_port) &&
           std::ranges::any_of(order.addresses, has);
  };
  return order.kind == Order::Kind::kConnect && CloseFirst(is_in_the_way);
}

bool AbortSweep::CloseFirst(absl::FunctionRef<bool(const Tcb&)> is_in_the_way) {
  for (const AssociationId id : context_.store.to_abort()) {
    const Tcb& tcb = *context_.store.table().Find(id);
    if (!is_in_the_way(tcb)) continue;
    Close(tcb);
    return true;
  }
  return false;
}

Instant AbortSweep::Step() {
  const absl::btree_set<AssociationId>& waiting = context_.store.to_abort();
  if (!waiting.empty() && IsDue()) association_table_.Settle();
  while (!waiting.empty() && IsDue()) Close(*context_.store.table().Find(*waiting.begin()));
  return waiting.empty() ? kNever : association_table_.next_paced_close_at();
}

void AbortSweep::Close(const Tcb& tcb) {
  association_table_.ClosePaced(tcb, {CloseReason::kApplicationAborted, "the application aborted it",
                                      Objection{wire::CauseCode::kUserInitiatedAbort}});
}

}  // namespace hitless::sctp
