#include "sctp/engine.h"

#include <absl/algorithm/container.h>

#include "sctp/containers/prefetch.h"
#include "sctp/dispatcher.h"
#include "sctp/handshake/order_desk.h"
#include "sctp/sweeps/abort_sweep.h"
#include "sctp/sweeps/absence_sweep.h"
#include "sctp/sweeps/invitation_sweep.h"
#include "sctp/sweeps/peer_sweep.h"
#include "sctp/sweeps/takeover_sweep.h"
#include "sctp/types/addresses.h"
#include "sctp/types/packet_list.h"

namespace hitless::sctp {

struct Engine::Parts {
  // As it is after all that has been dealt.
  const Tcb* FindIfUp(AssociationId id) {
    association_table.Settle();
    const Tcb* const tcb = context.store.table().Find(id);
    return tcb && tcb->is_up() ? tcb : nullptr;
  }

  void OnMatesAddressMoved(Instant now) {
    common.now = common.mates_address_moved_at = now;
    common.first_id_since_move = common.store.next_id();
    ++common.changes;
    invitation_sweep.Begin();
  }

  Common common;
  Outlets outlets;
  AssociationTable association_table{common, outlets, [this](AssociationId id) { dialer.OnClosed(id); }};
  Context& context = association_table.context();
  Initiator initiator{context, association_table};
  Dialer dialer{context, initiator};
  OrderDesk orders{context, association_table, initiator, dialer};
  Dispatcher dispatcher{context, association_table, initiator};
  TakeoverSweep sweep{context, association_table, initiator};
  InvitationSweep invitation_sweep{context, association_table};
  PeerSweep peer_sweep{context, association_table};
  AbsenceSweep absence_sweep{context, association_table};
  AbortSweep abort_sweep{context, association_table};
};

Engine::Engine(const Config& config, Epoch epoch, Store& store, Recorder& recorder, PacketSink& sink, Random& random,
               EventLog& log, Counters& counters, Instant now, const Startup& startup, ShardHost* host)
    : parts_(
          new Parts{{config, store, epoch, startup, now, now}, {store, recorder, sink, random, log, counters, host}}) {}

Engine::~Engine() = default;

void Engine::Expect(std::span<const Datagram> datagrams) const {
  if (deals()) return;
  const TcbTable& table = parts_->common.store.table();
  absl::InlinedVector<uint64_t, kLookAhead> keys;
  for (const Datagram& datagram : datagrams) {
    if (datagram.packet.size() < wire::CommonHeader::kSize) continue;
    PrefetchPacket(datagram);
    const Incoming incoming{datagram.route, wire::CommonHeader::Read(datagram.packet)};
    table.ExpectKey(keys.emplace_back(incoming.identity().key()));
  }
  LookAhead<const Tcb> tcbs;
  for (const uint64_t key : keys) tcbs.Add(table.FindByKey(key));
  parts_->association_table.ExpectPackets(tcbs);
}

Evidence Engine::OnPacket(Instant now, const Datagram& datagram, Arrival arrival) {
  parts_->common.now = now;
  parts_->dispatcher.OnPacket(datagram, arrival);
  return parts_->dispatcher.PollEvidence();
}

void Engine::OnProtocolUnreachable(Instant now, const Datagram& quoted) {
  parts_->common.now = now;
  Settle();
  parts_->dispatcher.OnProtocolUnreachable(quoted);
}

void Engine::Send(AssociationId id, sctp::Send send) { parts_->association_table.Send(id, std::move(send)); }

void Engine::Send(std::unique_ptr<Sends> sends) { parts_->association_table.Send(std::move(sends)); }

Answer Engine::Take(const std::string& application, const Order& order) {
  HITLESS_ASSERT(order.IsValid());
  Settle();
  parts_->abort_sweep.MakeRoomFor(application, order);
  Answer answer = parts_->orders.Take(application, order);
  while (answer == Answer::kInUse && parts_->abort_sweep.FreePortsFor(order))
    answer = parts_->orders.Take(application, order);
  return answer;
}

void Engine::SkipIdsTo(AssociationId next) {
  parts_->context.recorder.Record(Founded{parts_->common.store.secret(), next});
}

void Engine::Shutdown(AssociationId id) {
  const Tcb* const tcb = parts_->FindIfUp(id);
  if (tcb && !parts_->common.store.to_abort().contains(id)) parts_->association_table.Attend(*tcb).Shutdown();
}

void Engine::Abort(AssociationId id) {
  if (const Tcb* const tcb = parts_->FindIfUp(id)) parts_->abort_sweep.Abort(*tcb);
}

void Engine::AbortInDoubt(AssociationId id) {
  if (const Tcb* const tcb = parts_->FindIfUp(id)) {
    parts_->association_table.Close(*tcb, {CloseReason::kGatewayFailed, "its application disputes the gateway's state",
                                           Objection{wire::CauseCode::kUserInitiatedAbort}, /*state_in_doubt=*/true});
  }
}

bool Engine::has_narrow_windows() const {
  return !deals() && absl::c_any_of(parts_->association_table.shards(),
                                    [](const auto& shard) { return shard->context().narrow_windows > 0; });
}

void Engine::OnWindowOpened(AssociationId id) {
  if (!deals()) parts_->association_table.OnWindowOpened(id);
}

Instant Engine::Flush(Instant now, Duration linger) {
  parts_->common.now = now;
  // In this order: the sweeps wake associations, and those that end are dialled again.
  const Instant sweeps = std::min({parts_->abort_sweep.Step(), parts_->peer_sweep.Step(), parts_->sweep.Step(),
                                   parts_->invitation_sweep.Step(), parts_->absence_sweep.Step()});
  const Instant associations = parts_->association_table.Flush(linger);
  parts_->initiator.Flush();
  const Instant dials = parts_->dialer.Flush();
  return std::max(now, std::min({sweeps, associations, dials, parts_->initiator.deadline()}));
}

void Engine::SetDealing(bool deals) { parts_->association_table.SetDealing(deals); }

bool Engine::deals() const { return parts_->association_table.deals(); }

bool Engine::has_dealt() const { return parts_->association_table.has_dealt(); }

bool Engine::has_dealt_requests() const {
  return parts_->association_table.has_dealt_sends() || parts_->common.store.has_deferred();
}

void Engine::Deal(std::unique_ptr<SortedPackets> packets) { parts_->association_table.Deal(std::move(packets)); }

void Engine::Deal(const Datagram& datagram, Arrival arrival) { parts_->association_table.Deal(datagram, arrival); }

const DealtPackets& Engine::dealt_packets() const { return parts_->association_table.dealt_packets(); }

DealtPackets Engine::CollectPackets() {
  HITLESS_ASSERT(dealt_packets().is_taken);
  return std::exchange(parts_->association_table.dealt_packets(), {});
}

void Engine::SetPeersSlice(Duration slice) { parts_->common.peers_slice = slice; }

void Engine::Settle() {
  parts_->association_table.Settle();
  for (const auto& shard : parts_->association_table.shards()) shard->HandInCounters();
}

WorkPaces& Engine::paces() { return parts_->common.paces; }

void Engine::SetAllowance(const flow::Allowance& allowance) { parts_->common.allowance = allowance; }

void Engine::OnLateness(Instant now, Duration lateness) { parts_->common.lateness.Note(now, lateness + output_wait()); }

Duration Engine::output_wait() const {
  Duration longest{};
  for (const auto& shard : parts_->association_table.shards()) longest = std::max(longest, shard->output_wait());
  return longest;
}

uint64_t Engine::peers_with_shut_windows() const {
  uint64_t peers = 0;
  for (const auto& shard : parts_->association_table.shards()) peers |= shard->context().shut_windows.peers();
  return peers;
}

bool Engine::is_overdrawn() const { return parts_->common.memory.is_overdrawn(); }

void Engine::SetWastedMemory(size_t bytes) { parts_->common.memory.SetWasted(bytes); }

void Engine::ExtendSackDelay(Duration extra) { parts_->common.extra_sack_delay = extra; }

void Engine::ExtendSendDelay(Duration extra) { parts_->common.extra_send_delay = extra; }

void Engine::Reconfigure(Instant now) {
  parts_->common.now = now;
  ++parts_->common.changes;
  parts_->dialer.OnReconfigured();
  parts_->peer_sweep.Begin();
}

std::optional<std::string> Engine::Give(Instant now, Directive directive, const Selector& whom) {
  parts_->common.now = now;
  Settle();
  if (directive == Directive::kUnblock) parts_->dialer.OnReconfigured();
  return parts_->peer_sweep.Give(directive, whom);
}

void Engine::SetAbsences(Instant now, const Absences& absences) {
  if (!parts_->common.absent.Set(absences)) return;
  parts_->common.now = now;
  parts_->absence_sweep.Begin();
}

Duration Engine::work() const {
  Duration work{};
  for (const auto& shard : parts_->association_table.shards()) work += shard->context().work;
  return work;
}

void Engine::SetHasStandby(bool has_standby) { parts_->common.has_standby = has_standby; }

void Engine::SetMateServes(Instant now, bool serves) {
  Common& common = parts_->common;
  if (serves == (common.mate_serves_since != kNever)) return;
  common.mate_serves_since = serves ? now : kNever;
  if (serves) common.mates_stays = common.mates_stays % UINT8_MAX + 1;
  if (!serves) common.mate_left_at = now;
  parts_->OnMatesAddressMoved(now);
}

void Engine::SetMateSendsSacks(bool sends) { parts_->common.mate_sends_sacks = sends; }

void Engine::SetHoldsMatesAddress(Instant now, bool holds) {
  Common& common = parts_->common;
  const bool changed = std::exchange(common.holds_mates_address, holds) != holds;
  if (changed && common.mate_serves_since == kNever) parts_->OnMatesAddressMoved(now);
}

void Engine::SetUnrivalledUntil(Instant until) { parts_->common.unrivalled_until = until; }

std::vector<AssociationStatus> Engine::Describe(AssociationId after, size_t limit) const {
  const TcbTable& table = parts_->common.store.table();
  std::vector<AssociationStatus> described;
  described.reserve(std::min(limit, table.size()));
  for (const Tcb* tcb = table.After(after); tcb && described.size() < limit; tcb = table.After(tcb->id)) {
    if (const Association* const next = parts_->association_table.Find(tcb->id + 1)) PrefetchMembers(next, next + 1);
    const Association* const association = parts_->association_table.Find(tcb->id);
    const Paths paths = association ? association->paths() : Paths(parts_->context, *tcb);
    const Steering& steering = tcb->steering;
    described.push_back({.id = tcb->id,
                         .state = tcb->state,
                         .peer = tcb->peer,
                         .opened_at = tcb->opened_at,
                         .application = tcb->application,
                         .group = tcb->group.name,
                         .transport = tcb->identity.transport,
                         .local_port = tcb->identity.local_port,
                         .peer_port = tcb->identity.peer_port,
                         .paths = paths.Describe(),
                         .unread_bytes = tcb->unread.bytes,
                         .held_bytes = tcb->held.bytes(),
                         .queued_bytes = tcb->outbound.bytes(),
                         .offers_set_primary = steering.offered,
                         .peer_primary = steering.peer_primary,
                         .reached = {steering.HasReached(Side::kA), steering.HasReached(Side::kB)},
                         .reaches = {paths.WorkFrom(Side::kA), paths.WorkFrom(Side::kB)},
                         .peer_failover = tcb->group.peer_failover,
                         .peer_window = association ? association->sender().peer_window() : 0,
                         .outstanding_chunks = association ? association->sender().outstanding().size() : 0,
                         .may_not_use_private_addresses = MayNotUsePrivateAddresses(parts_->context.config, *tcb)});
  }
  return described;
}

}  // namespace hitless::sctp
