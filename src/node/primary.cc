#include "node/primary.h"

#include <fmt/core.h>

#include "base/overloaded.h"
#include "pair/route_health.h"
#include "sctp/multihoming/round_trip_samples.h"
#include "sctp/standby.h"
#include "sctp/types/addresses.h"
#include "wire/packet.h"

namespace hitless::node {
namespace {

using replication::LogIndex;

// A peer probes the standby's address once, straight after the handshake, and usrsctp not again for half a minute. So
// the standby gets time to join.
constexpr Duration kBeforeFirstDial = 1500ms;

// A peer fast-retransmits what it lost at an adopted address only while it goes on sending there. Set-Primary still
// comes well before its first timeout, in case the network has not heeded the adoption.
constexpr Duration kBeforeSteeringIfAdopted = 500ms;

// The messages that have piled up in a takeover go first. The WAL still gets all that they touch.
constexpr Duration kBeforeFirstSnapshot = 10ms;

// A former primary that is only cut off goes on opening associations, which an application may find in its
// spool.
constexpr uint64_t kIdsLeftToPredecessor = 1 << 20;

// With the gate shut for this long, timers would blame the peers for not answering what has not left.
constexpr Duration kLongShut = 1s;

// A standby that ends a stall must still do so soon, though its disk may be bad too.
constexpr Duration kLongestWaitForStandIn = 1500ms;

// By so many the queue shrinks. They are few at first, so that after a takeover the first commits do not wait for the
// whole replay. They double with each turn, because the SACKs for those commits queue up behind it.
constexpr size_t kFewestQueuedPacketsPerTurn = 128;
constexpr size_t kMostQueuedPacketsPerTurn = 1024;
constexpr int kQueuedPacketsSortedPerTurn = 4096;  // with those that only move to their sender's own queue
// One packet that fills a hole releases up to a window of held chunks, which are copied, and restated first to each
// follower that lacks them. When a network heals, every association gets such a packet at once.
constexpr size_t kAssembledPerTurn = 512 * kKiB;

sctp::Startup StartupFor(pair::Reason reason, const Context& context, const Standby::Legacy& legacy, bool from_wal) {
  using enum pair::Reason;
  const pair::Config& config = context.config.pair;
  const bool inherits_nothing = reason == kFirstStart || reason == kColdStart;
  return {.dial_after = inherits_nothing && !config.single ? kBeforeFirstDial : 0s,
          .steer_after = reason == kTakeover && config.adoption ? kBeforeSteeringIfAdopted : 0s,
          .expects_leftovers = reason == kColdStart,
          .has_predecessor = !inherits_nothing,
          .from_wal = from_wal,
          .quiet_time = sctp::kLongestPacketLife - (from_wal ? 0s : legacy.followed_for),
          .missed_no_packets = (context.steering.shadows() && !from_wal) || (reason == kSwitchover && legacy.session),
          // One that gives way may have been sending into the void for long. So were we, if we handed over to nobody.
          .doubtful_after = reason == kGaveWay || legacy.unreplicated ? 0 : legacy.doubtful_after,
          .broken_ways = legacy.session ? context.broken_ways : sctp::Ways{}};
}

}  // namespace

Primary::Primary(Context& context, Replica& replica, Standby::Legacy legacy,
                 std::optional<replication::Position> wal_after)
    : context_(context), term_(context.membership.term()), log_(replica), queued_(std::move(legacy.packets)) {
  replica.lineage = term_.lineage;
  replica.epoch = term_.epoch;
  if (!std::exchange(replica.whole, true)) log_.Record(sctp::BeginLineage(context_.environment));
  if (wal_after) {
    replica.resumptions.Add({term_.epoch, term_.wal.id, wal_after->value});
    replica.associations.PutOnProbation();
    replica.associations.SkipForgottenIds(context_.environment);
  }
  if (legacy.session && term_.standby) {
    mate_.emplace(context_, log_, term_.standby->incarnation, *legacy.session, /*in_sync=*/true);
  } else if (term_.standby) {
    unsent_.emplace(log_, replication::Position{});
  }
  // Before any input, so that the WAL hears as live facts all that the first output reveals.
  if (wal_after || rules().wal()) StartWal(term_.wal.id, wal_after.value_or(replication::Position{}));
  if (wal_after) wal_->OnRecovered();
  if (wal_ && legacy.unreplicated) wal_->RestateFirst(*std::move(legacy.unreplicated));
  if (wal_ && legacy.unsaved) wal_->RestateFirst(*std::move(legacy.unsaved));
  if (term_.reason == pair::Reason::kTakeover) {
    if (wal_) wal_->PauseSnapshot(context_.watch.awake() + kBeforeFirstSnapshot);
    predecessor_heard_at_ = context_.watch.awake() - context_.mate.silence();
    log_.Record(sctp::Founded{replica.associations.secret(), replica.associations.next_id() + kIdsLeftToPredecessor});
  }
  context_.counters.packets_replayed += queued_.size();
  engine_.emplace(context_.config.sctp, term_.epoch, replica.associations, log_, static_cast<PacketSink&>(*this),
                  context_.environment, context_.environment, context_.counters.sctp, context_.watch.now(),
                  StartupFor(term_.reason, context_, legacy, wal_after.has_value()));
  engine_->SetUnrivalledUntil(context_.membership.unrivalled_until());
  engine_->SetHasWal(HasWal());
}

mailbox::Service Primary::service() {
  return {.lineage = term_.lineage,
          .epoch = term_.epoch,
          .store = log_.replica().mailboxes,
          .associations = log_.replica().associations,
          .recorder = log_,
          .engine = *engine_,
          .from_wal = log_.replica().associations.was_resumed(),  // Perhaps by a predecessor.
          .former = term_.former ? std::optional(term_.former->lineage) : std::nullopt};
}

// With shadowing we hear the heartbeats to the mate's address too, which the mate answers.
void Primary::OnPacket(const sctp::Datagram& datagram) {
  const bool answered = context_.steering.shadows() && sctp::IsLoneHeartbeat(datagram) &&
                        !IsOwn(datagram.route.local) && MateServes() && !IsMateCutOff();
  // The peer would take the pause for the round trip, and be as slow to resend whatever it loses next.
  if (!answered && context_.ReadsWhatWaited() && sctp::IsLoneHeartbeat(datagram)) return;
  Receive(datagram, answered ? sctp::Arrival::kAnsweredByStandby : sctp::Arrival::kDirect);
}

void Primary::Receive(const sctp::Datagram& datagram, sctp::Arrival arrival) {
  received_at_ = context_.watch.awake();
  if (queued_.empty() && wants_input()) return shares_.Offer(context_.watch.now(), datagram, arrival);
  ++queued_this_turn_;
  context_.counters.packets_shed += queued_.Push(context_.watch.awake(), datagram, arrival);
}

Duration Primary::Process(const sctp::Datagram& datagram, sctp::Arrival arrival) {
  const Duration work_before = engine_->work();
  const sctp::Store& store = log_.replica().associations;
  const size_t held = store.held_bytes();
  const sctp::Evidence evidence = engine_->OnPacket(context_.watch.now(), datagram, arrival);
  if (arrival == sctp::Arrival::kDirect && evidence != sctp::Evidence::kNone) context_.reachability.OnPacket();
  assembled_this_turn_ += held - std::min(held, store.held_bytes());
  ReportLoad();
  return engine_->work() - work_before;
}

bool Primary::OnLinkMessage(ConnectionId id, const link::Message& message) {
  if (const auto* hello = std::get_if<link::Hello>(&message)) {
    Greet(id, *hello);
    return true;
  }
  if (!session() || session()->connection != id) return false;
  if (const auto* relay = std::get_if<link::Relay>(&message)) {
    // A peer stays on a path for as long as some of its packets get through.
    if (context_.mate.stutters() && HasOtherWay(relay->datagram)) return true;
    Encoder{relayed_}(*relay);
    if (++relayed_count_ == sctp::kLookAhead) ReceiveRelayed();
    return true;
  }
  if (const auto* holdings = std::get_if<link::Holdings>(&message)) {
    mate_->OnHoldings(*holdings);
    return true;
  }
  const auto* acknowledgement = std::get_if<link::Acknowledgement>(&message);
  const bool sound =
      acknowledgement && acknowledgement->epoch == term_.epoch && mate_->OnAcknowledged(acknowledgement->position);
  if (sound) mate_->OnDiskWait(acknowledgement->disk_wait);
  mate_has_it_on_disk_ = sound && acknowledgement->on_disk;
  ReportLoad();
  return sound;
}

bool Primary::HasOtherWay(const sctp::Datagram& relayed) const {
  const sctp::Tcb* const tcb = sctp::AddresseeOf(log_.replica().associations, relayed);
  return tcb && tcb->steering.HasReached(context_.config.pair.side) && !context_.coverage.has_fault();
}

void Primary::ReceiveRelayed() {
  absl::InlinedVector<sctp::Datagram, sctp::kLookAhead> datagrams;
  absl::InlinedVector<sctp::Arrival, sctp::kLookAhead> arrivals;
  for (Decoder decoder(relayed_); relayed_count_ > 0; --relayed_count_) {
    link::Relay relay;
    decoder(relay);
    datagrams.push_back(relay.datagram);
    // A duplicate from an address that we do not hear is the peer's own repeat, and needs its SACK.
    const bool may_have_heard =
        context_.steering.shadows() && !pair::Comparison::IsSilent(relay.datagram.route.remote, context_.coverage);
    const auto relayed = may_have_heard ? sctp::Arrival::kOverheard : sctp::Arrival::kRelayed;
    arrivals.push_back(relay.answered ? sctp::Arrival::kAnsweredByStandby
                       : relay.late   ? sctp::Arrival::kReplayed
                                      : relayed);
  }
  engine_->Expect(datagrams);
  for (size_t i = 0; i < datagrams.size(); ++i) Receive(datagrams[i], arrivals[i]);
  relayed_.clear();
}

void Primary::Greet(ConnectionId id, const link::Hello& hello) {
  if (hello.version != link::kVersion) {
    const auto reason =
        fmt::format("One node speaks version {} of the link, the other {}.", hello.version, link::kVersion);
    context_.environment.Write(Severity::kAlarm, "link_version", reason);
    return Dismiss(id, reason);
  }
  if (hello.lineage != term_.lineage || hello.epoch != term_.epoch || hello.network > pair::Network::kManagement) {
    return Dismiss(id, "The primary is in another epoch.");
  }
  HITLESS_RULE(PlaceIsGoodOnlyInItsEpoch, hello.epoch == term_.epoch);
  if (log_.replica().resumptions.FellShortOf(hello.wal_synced)) {
    // Our state must not replace the mate's copy, which may have what the WAL forgot.
    if (!std::exchange(disproved_by_mate_, true)) {
      context_.environment.Write(Severity::kAlarm, "wal_rolled_back",
                                 "The mate knows that the WAL was synced beyond where it was resumed. It was put back "
                                 "or cut short, so every association ends.");
    }
    return context_.link.Close(id);
  }
  const Session offered{id, hello.network};
  if (mate_ && mate_->incarnation() == hello.follower) {
    if (!mate_->Resume(offered, hello.position)) return Dismiss(id, "The log no longer reaches back that far.");
  } else if (!hello.empty || rules().Dismisses(hello.follower)) {
    return Dismiss(id, "The primary has gone on without this node.");
  } else if (rules().accepts_follower() && !MateShouldKeepItsWal()) {
    mate_.emplace(context_, log_, hello.follower, offered, /*in_sync=*/false);
  } else {
    return context_.link.Close(id);  // It will dial again, by when its predecessor may be out of the record.
  }
  context_.link.CloseAllBut(offered);
}

// One that ignores disks erases it once it has caught up. But if our disk is bad, only the mate can end the stall.
bool Primary::MateShouldKeepItsWal() const {
  return context_.MateIgnoresDisks() && wal_ && wal_->state() == WalState::kFilling && !wal_->has_all_revealed() &&
         wal_->progress().delay <= context_.config.pair.slow_wal;
}

void Primary::Dismiss(ConnectionId id, std::string reason) {
  context_.link.Send(id, link::Dismissal{std::move(reason)});
  context_.link.Close(id);
}

Instant Primary::ProcessQueued() {
  ReportLoad();
  ReceiveRelayed();
  took_queued_ = false;
  while (wants_input() && shares_.ServeOne(context_.watch.now())) took_queued_ = true;
  const uint64_t& processed = context_.counters.sctp.packets_received;
  queued_per_turn_ =
      queued_.empty() ? 0 : std::clamp(2 * queued_per_turn_, kFewestQueuedPacketsPerTurn, kMostQueuedPacketsPerTurn);
  const uint64_t enough = processed + queued_per_turn_ + std::exchange(queued_this_turn_, 0);
  for (int count = 0; !queued_.empty() && wants_input(); ++count, queued_.Pop()) {
    if (processed >= enough || count == kQueuedPacketsSortedPerTurn) return context_.watch.now();
    if (count % sctp::kLookAhead == 0) engine_->Expect(queued_.Upcoming());
    const PacketQueue::Entry& entry = queued_.front();
    took_queued_ = true;
    shares_.Offer(context_.watch.now(), {entry.route, entry.packet}, entry.arrival);
  }
  return kNever;
}

Instant Primary::FlushEngine() {
  // A mate that has found the peers again is as good as one that has returned.
  if (std::exchange(mate_was_cut_off_, IsMateCutOff()) && !mate_was_cut_off_)
    engine_->SetMateServes(context_.watch.now(), false);
  engine_->SetMateServes(context_.watch.now(), MateServes());
  engine_->SetHasStandby(!rules().WhyUnprotected());
  engine_->SetUnrivalledUntil(context_.membership.unrivalled_until());
  engine_->LimitWindows(mate_gates() ? mate_->back_pressure().window() : std::nullopt);
  if (gate_.shut_for(context_.watch.now()) >= kLongShut) return context_.watch.now() + kLongShut / 100;
  const Pace& pace = context_.load.pace();
  engine_->ExtendSackDelay(pace.extra_sack_delay);
  return pace.runs_engine ? engine_->Flush(context_.watch.now(), pace.linger) : kNever;
}

Instant Primary::EndTurn() {
  assembled_this_turn_ = 0;
  MatchFollowersToRules();
  engine_->SetHasWal(HasWal());
  PassBarrier();
  if (barrier_.oldest() != kNever && !rules().gating_mate()) context_.arbiter.ReadSoon();

  gate_.EndTurn(log_.EndTurn(), context_.watch.now());
  const bool whole = wal_ && wal_->state() == WalState::kComplete;
  if (mate_) mate_->OnSaved(wal_ ? wal_->Holds() : log_.latest(), whole, gap_ && mate_gates());
  if (mate_ && wal_ && wal_->has_all_revealed()) mate_->OnSynced(wal_->progress().durable, wal_->Holds(), mate_gates());
  if (mate_) mate_->EndTurn(mate_gates());
  if (wal_) wal_->EndTurn();
  // Not before the mate has everything: a segment that cannot be marked is removed.
  const bool may_spare_wal = mate_gates() ? mate_->follower().Holds() >= released_ : context_.config.pair.wal_optional;
  if (wal_ && may_spare_wal) wal_->RevokeIfItCannotMove();
  const bool released = Release();
  ReportLoad();

  const bool more = (released && gate_.CanRelease(Committed())) || (mate_ && mate_->follower().wants_turn()) ||
                    (wal_ && wal_->follower().wants_turn()) || (!queued_.empty() && wants_input());
  const Instant deferred_due = shares_.EndTurn(context_.watch.now(), context_.load.pace().congested);
  return more ? context_.watch.now() : wants_input() ? deferred_due : kNever;
}

void Primary::PassBarrier() {
  const Instant confirmed_at = context_.membership.confirmed_at();
  if (barrier_.oldest() >= confirmed_at) return;
  // While a denial waited, the peer may have completed its handshake.
  barrier_.DropIf(
      [&](const sctp::Datagram& denial) { return sctp::ReachesAssociation(log_.replica().associations, denial); });
  barrier_.Pass(confirmed_at, gate_);
}

void Primary::MatchFollowersToRules() {
  const std::optional<uint64_t> wanted = rules().wal();
  if (wal_ && wal_->id() != wanted) StopWal(wanted.has_value());
  if (gap_) TendGap();
  const bool was_gated = std::exchange(gated_on_mate_, rules().gating_mate().has_value());
  if (wanted && !wal_) {
    // It must reach as far as the record says. A position is left out, so that it cannot seem to continue the
    // revoked one.
    StartWal(*wanted, erasure_ && erasure_->id == wanted ? erasure_->end.next() : replication::Position{});
    if (was_gated) wal_->RestateFirst(unreplicated());
  }
  if (gap_ && wal_ && !gated_on_mate_ && !context_.config.pair.wal_optional) RelyOnWal();
  if (!gated_on_mate_ || (mate_ && mate_->follower().has_snapshot())) unsent_.reset();
  if (mate_ && rules().Dismisses(mate_->incarnation())) {
    if (session()) Dismiss(session()->connection, "The primary has dropped this node.");
    mate_.reset();
  }
}

Unreplicated Primary::unreplicated() const {
  const Follower* const follower = unsent_ ? &*unsent_ : mate_ ? &mate_->follower() : nullptr;
  return follower ? Unreplicated::In(follower->feed()) : Unreplicated{};
}

// One that is only revoked counts: the record still names it, and an earlier copy lacks the mark.
bool Primary::HasWal() const { return wal_ || (erasure_ && is_named(erasure_->id)); }

void Primary::StartWal(uint64_t id, replication::Position after) {
  wal_.emplace(context_, log_, replication::WalName{id, term_.lineage, term_.epoch}, after);
}

// A swap that voids the WAL may land late, when that has become the only second copy. Its successor then replaces it.
void Primary::StopWal(bool has_successor) {
  if (rules().wal_given_up()) {
    GiveUpWal();
  } else if (!has_successor) {
    Wal::Erase(context_);
  }
  if (is_named(wal_->id())) {
    erasure_ = {.id = wal_->id(),
                .end = wal_->follower().feed().sealed(),
                .home = wal_->home(),
                .ticket = ++context_.wal_tickets};
    context_.environment.SyncWalRemovals(erasure_->ticket);
  }
  wal_.reset();
}

void Primary::GiveUpWal() {
  ++context_.counters.wal_give_ups;
  if (gap_ && gap_->has_segments) {
    wal_->RemoveUnlessWhole();
  } else {
    // This changes nothing, but the standby acknowledges it only when its disk has what ours lacks.
    const sctp::Store& store = log_.replica().associations;
    log_.Record(sctp::Founded{store.secret(), store.next_id()});
    gap_ = {log_.latest()};
    // A disk that is only late has not stopped the traffic, and peers with short timers would give up in this wait.
    const bool has_stopped_traffic = wal_->progress().failed || wal_->progress().delay >= kLongShut;
    if (has_stopped_traffic && mate_gates() && mate_->has_unsaved_snapshot())
      gap_->awaits_stand_in_until = context_.watch.awake() + kLongestWaitForStandIn;
  }
  context_.environment.RevokeWal(context_.first_segment, context_.next_segment);
}

// A standby that has just joined must first write all that it holds. That can take longer than it may keep back an
// acknowledgement, however sound its disk is, so it is we who wait.
bool Primary::AwaitsWholeStandIn() const {
  const bool mate_writes_one = context_.config.pair.wal_always && !context_.MateIgnoresDisks();
  return gap_ && mate_writes_one && !mate_has_it_on_disk_ && context_.watch.awake() < gap_->awaits_stand_in_until;
}

// Output relies on this try alone. So if it is given up, it must be kept, and the next standby be told, as at first.
// What the last WAL failed to write may still be in the gate, and no stand-in have had it.
void Primary::RelyOnWal() {
  if (released_ < gap_->standby_told_at) wal_->HoldNothingUntilWhole();
  gap_.reset();
}

// The segments may take the room that the next WAL needs.
void Primary::TendGap() {
  if (wal_) return;
  const bool is_over = !rules().wal() && !rules().wal_given_up();  // with memory alone
  const bool is_replaced = mate_gates() && mate_has_it_on_disk_ && mate_->follower().Holds() >= gap_->standby_told_at;
  const bool makes_room = is_replaced && context_.disk_room / 2 < mate_->follower().snapshot_size() + kMiB;
  if (!is_over && !makes_room) return;
  if (std::exchange(gap_->has_segments, false)) Wal::Erase(context_);
  if (is_over) gap_.reset();
}

void Primary::OnWalSynced(uint64_t ticket) {
  if (erasure_ && erasure_->ticket == ticket) erasure_->durable = true;
  if (wal_) wal_->OnSynced(ticket);
  if (wal_ && wal_->state() == WalState::kComplete) gap_.reset();
}

LogIndex Primary::Committed() const {
  if (erasing_wal()) return {};
  LogIndex committed = log_.latest();
  if (const auto& gating = rules().gating_mate()) {
    committed = mate_ && mate_->incarnation() == *gating ? mate_->Holds() : LogIndex{};
    if (gap_ && committed < gap_->standby_told_at) return {};
    if (AwaitsWholeStandIn()) return {};
  }
  return wal_ ? std::min(committed, wal_->Holds()) : committed;
}

bool Primary::Release() {
  // Output that the fence would drop is better kept: the lease may yet be renewed.
  const Instant now = context_.watch.now();
  const bool leased = context_.membership.fence() >= now + context_.config.pair.lease_reserve();
  context_.counters.lease_lapses += std::exchange(leased_, leased) && !leased;
  if (!leased) return false;

  const LogIndex committed = Committed();
  const bool neither_has_all = wal_ && wal_->follower().lacks_unreplicated();
  HITLESS_RULE(OutputWaitsForWhatNeitherFollowerHas, !neither_has_all || committed == LogIndex{});
  const auto waited = gate_.Release(
      committed, now,
      Overloaded{
          [&](const replication::ToPeer& out) { Transmit(out.datagram); },
          [&](const replication::PerishableToPeer& out) { TransmitSamples(out.output.datagram, now - out.held_at); },
          [&](const replication::ToApplication& out) { context_.environment.Send(out.connection, out.frames); }});
  if (waited || log_.HasUnreplicatedCommitThrough(committed))
    log_.OnReleased(released_ = std::max(released_, committed));
  if (!waited) return false;
  context_.counters.commit.Add(*waited);
  if (const auto since = std::exchange(predecessor_heard_at_, std::nullopt)) {
    context_.counters.takeover.Add(context_.watch.AwakeSince(*since));
  }
  return true;
}

void Primary::TransmitSamples(sctp::Datagram datagram, Duration waited) {
  Bytes packet(datagram.packet.begin(), datagram.packet.end());
  datagram.packet = packet;
  if (sctp::DiscountWait(packet, waited)) Transmit(datagram);
}

// A packet leaves by the machine that has its source address. If the mate cannot take it after all, an address of ours
// will do, but only if there is just one: the association may not have named another, and its peer would abort.
void Primary::Transmit(sctp::Datagram datagram) {
  if (IsOwn(datagram.route.local)) return context_.environment.SendPacket(datagram);
  const Side side = context_.config.pair.side;
  const IpAddress* const own = sctp::OnlyAddress(context_.config.sctp, side, datagram.route.remote.family());
  const bool held_here = context_.steering.Holds(Other(side));
  // A mate that seems cut off may only be waiting for us to confirm the one address that it can reach.
  const bool hopeless = (own || held_here) && IsMateCutOff() && !sctp::IsLoneHeartbeat(datagram);
  const bool by_mate = MateServes() && !hopeless && mate_->HasRoomForPackets();
  if (by_mate && context_.link.Offer(session()->connection, link::Emit{term_.epoch, datagram})) {
    ++context_.counters.packets_sent_through_mate;
    mate_->back_pressure().OnPacketSent(datagram.packet.size());
  } else if (held_here) {
    context_.environment.SendPacket(datagram);
  } else if (own) {
    datagram.route.local = *own;
    context_.environment.SendPacket(datagram);
  }
}

bool Primary::MateServes() const {
  const pair::NodeStatus& mate = context_.mate.node_status();
  return session() && context_.mate.WorksBothWays(session()->network) && mate.speaks && mate.holds_own_address;
}

bool Primary::IsMateCutOff() const {
  const pair::Fitness& mate = context_.mate.node_status().fitness;
  return mate.reach == pair::Reach::kCutOff || (mate.coverage.half_works && !context_.coverage.has_fault());
}

bool Primary::IsOwn(const IpAddress& address) const {
  return sctp::SideOf(context_.config.sctp, address) == context_.config.pair.side;
}

std::optional<Session> Primary::HandOver() {
  if (mate_) mate_->HandOver();
  if (wal_) wal_->EndTurn();  // If the successor dies, we may be the first to reveal these facts after all.
  return session();
}

pair::Progress Primary::progress() const {
  pair::Progress progress;
  if (mate_) progress.follower = mate_->progress(released_, PacketsWait());
  if (wal_) progress.wal = wal_->progress();
  progress.erasing_wal = erasing_wal();
  progress.erasure_moves_home = erasing_wal() && erasure_->home != context_.arbiter.record()->home();
  progress.linked = progress.follower && progress.follower->linked;
  return progress;
}

Duration Primary::PacketsWait() const {
  const Duration here = queued_.empty() ? 0s : context_.watch.AwakeSince(queued_.oldest());
  return std::max(here, context_.load.host().packets_wait);
}

bool Primary::keeps_up() const {
  constexpr Duration kRecently = 20ms;
  return queued_.empty() && wants_input() && context_.watch.AwakeSince(received_at_) < kRecently;
}

void Primary::ReportLoad() {
  context_.load.OnCommitLoad({.link_half_full = mate_gates() && mate_->back_pressure().HoldsRequests(mate_->backlog()),
                              .link_full = mate_gates() && mate_->back_pressure().HoldsPackets(mate_->backlog()),
                              .wal_bytes = wal_ ? wal_->follower().feed().backlog() : 0,
                              .gate_bytes = gate_.bytes()});
}

bool Primary::HasSpentTurn() const { return assembled_this_turn_ >= kAssembledPerTurn; }

}  // namespace hitless::node
