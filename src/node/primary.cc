#include "node/primary.h"

#include <fmt/core.h>

#include "base/overloaded.h"
#include "node/link_health.h"
#include "sctp/standby.h"

namespace hitless::node {
namespace {

using replication::LogIndex;

// A peer probes the standby's address once, straight after the handshake, and usrsctp not again for half a minute. So
// the standby gets time to join.
constexpr Duration kBeforeFirstDial = 1500ms;

// A peer fast-retransmits what it lost at an adopted address only while it goes on sending there. Set-Primary still
// comes well before its first timeout, in case the network has not heeded the adoption.
constexpr Duration kBeforeSteeringIfAdopted = 500ms;
// One that has lost a whole flight there needs a timeout, which doubles the next. Only new DATA to the same address
// undoes that. This still comes before the mate's first trial.
constexpr Duration kBeforeSteeringIfGivenWay = 3s;

// A former primary that is only cut off goes on opening associations, which an application may find in its
// spool.
constexpr uint64_t kIdsLeftToPredecessor = 1 << 20;

sctp::Startup StartupFor(pair::Reason reason, const Context& context, const Standby::Legacy& legacy) {
  using enum pair::Reason;
  const bool from_wal = reason == kResumed;
  const pair::Config& config = context.config.pair;
  const pair::NodeStatus& mate = context.mate.node_status();
  const bool inherits_nothing = reason == kFirstStart || reason == kColdStart;
  return {.dial_after = inherits_nothing && !config.single ? kBeforeFirstDial : 0s,
          .steer_after = (reason == kTakeover || reason == kGaveWay) && config.adoption ? kBeforeSteeringIfAdopted : 0s,
          .steer_from_adopted_after = reason == kGaveWay ? kBeforeSteeringIfGivenWay : 0s,
          .addresses_move = config.adoption || config.shadowing,
          .expects_leftovers = reason == kColdStart,
          .is_first = reason == kFirstStart,
          .has_predecessor = !inherits_nothing,
          .missed_no_packets = (context.steering.shadows() && !from_wal) || (reason == kSwitchover && legacy.session),
          // One that gives way may have been sending into the void for long. So were we, if we handed over to nobody.
          .doubtful_after = reason == kGaveWay || legacy.unreplicated ? 0 : legacy.doubtful_after,
          .limits_may_have_fallen =
              from_wal || mate.overdrawn || mate.fitness.digests.limits != context.config.digests.limits,
          .broken_ways = legacy.session ? context.peers.found().broken_ways : sctp::Ways{}};
}

}  // namespace

Primary::Primary(Context& context, LocalLog& local, Standby::Legacy legacy)
    : context_(context), term_(context.membership.term()), local_(local) {
  Replica& replica = log_.replica();
  const bool resumes = term_.reason == pair::Reason::kResumed;
  if (resumes) context_.revealed.OnResumed({replica.epoch, log_.latest().value});
  local_.Lead(term_);
  if (resumes) local_.Resume();
  if (!std::exchange(replica.whole, true)) log_.Record(sctp::BeginLineage(context_.environment));
  if (legacy.session && term_.standby) {
    mate_.emplace(context_.log, log_, term_.standby->incarnation, *legacy.session, /*in_sync=*/true);
  }
  durability_.Begin(legacy.unreplicated);
  const bool takes_over = term_.reason == pair::Reason::kTakeover;
  if (takes_over) predecessor_heard_at_ = context_.watch.awake() - context_.mate.silence();
  if (takes_over || resumes) {
    log_.Record(sctp::Founded{replica.associations.secret(), replica.associations.next_id() + kIdsLeftToPredecessor,
                              replica.associations.first_since_wal()});
  }
  engine_.emplace(context_.config.sctp, term_.epoch, replica.associations, log_, static_cast<PacketSink&>(*this),
                  context_.environment, context_.environment, context_.counters.sctp, context_.watch.now(),
                  StartupFor(term_.reason, context_, legacy), &shards_);
  engine_->SetDealing(shards_.ShouldFork());
  engine_->SetUnrivalledUntil(context_.membership.unrivalled_until());
  ingress_.emplace(context_, replica.associations, *engine_, egress_, std::move(legacy.packets),
                   [this] { ReportLoad(); });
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

bool Primary::OnLinkMessage(ConnectionId id, const link::Message& message) {
  if (const auto* hello = std::get_if<link::Hello>(&message)) {
    Greet(id, *hello);
    return true;
  }
  if (!session() || session()->connection != id) return false;
  if (const auto* relay = std::get_if<link::Relay>(&message)) {
    ingress_->OnRelayed(*relay);
    return true;
  }
  if (const auto* relays = std::get_if<link::Relays>(&message)) {
    ingress_->OnRelayed(*relays);
    return true;
  }
  if (const auto* holdings = std::get_if<link::Holdings>(&message)) {
    mate_->OnHoldings(*holdings);
    return true;
  }
  if (const auto* report = std::get_if<link::OnDisk>(&message)) {
    durability_.OnMatesDisk(*report);
    return true;
  }
  const auto* acknowledgement = std::get_if<link::Acknowledgement>(&message);
  const bool sound =
      acknowledgement && acknowledgement->epoch == term_.epoch && mate_->OnAcknowledged(acknowledgement->position);
  ReportLoad();
  return sound;
}

void Primary::Greet(ConnectionId id, const link::Hello& hello) {
  if (hello.version != link::kVersion) {
    const auto reason =
        fmt::format("One node speaks version {} of the link, the other {}.", hello.version, link::kVersion);
    context_.environment.Write(Severity::kAlarm, "link_version", reason);
    return Dismiss(id, reason);
  }
  if (context_.mate.is_too_old()) return Dismiss(id, pair::Mate::kTooOld);
  if (context_.mate.format() < log_.format()) return context_.link.Close(id);  // It dials again, and is heard by then.
  if (hello.lineage != term_.lineage || hello.epoch != term_.epoch || hello.network > pair::Network::kManagement) {
    return Dismiss(id, "The primary is in another epoch.");
  }
  HITLESS_RULE(PlaceIsGoodOnlyInItsEpoch, hello.epoch == term_.epoch);
  const Session offered{id, hello.network};
  if (mate_ && mate_->incarnation() == hello.follower) {
    if (!mate_->Resume(offered, hello)) return Dismiss(id, "The log no longer reaches back that far.");
  } else if (!hello.empty || rules().Dismisses(hello.follower)) {
    return Dismiss(id, "The primary has gone on without this node.");
  } else if (rules().accepts_follower()) {
    mate_.emplace(context_.log, log_, hello.follower, offered, /*in_sync=*/false);
    durability_.OnNewMate();
  } else {
    return context_.link.Close(id);  // It will dial again, by when its predecessor may be out of the record.
  }
  context_.link.CloseAllBut(offered);
}

void Primary::Dismiss(ConnectionId id, std::string reason) {
  context_.link.Send(id, link::Dismissal{std::move(reason)});
  context_.link.Close(id);
}

Instant Primary::Flush(mailbox::Server& server, bool gathers) {
  const Instant now = context_.watch.now();
  const auto flush_engine = [&] { return gathers ? kNever : FlushEngine(); };
  // In these orders, which the braces guarantee. Packets make deliveries, and the engine sends what both have asked
  // for. But packets that have been dealt to the shards make their deliveries only when the engine is flushed.
  const Instant input = ingress_->ProcessQueued();
  if (!engine_->deals()) return std::min({input, server.Flush(now), flush_engine()});
  const Instant deadline = std::min({input, flush_engine(), ingress_->ProcessLeft(), server.Flush(now)});
  // What the standby relays between rounds waits for the round's fork, like what comes directly.
  if (gathers ? !engine_->has_dealt_requests() : !engine_->has_dealt()) return deadline;
  engine_->Settle();
  return now;
}

Instant Primary::FlushEngine() {
  // A mate that has found the peers again is as good as one that has returned.
  if (std::exchange(mate_was_cut_off_, egress_.IsMateCutOff()) && !mate_was_cut_off_)
    engine_->SetMateServes(context_.watch.now(), false);
  engine_->SetMateServes(context_.watch.now(), egress_.MateServes());
  engine_->SetMateSendsSacks(engine_->deals() && egress_.MateSendsSacks());
  engine_->SetHoldsMatesAddress(context_.watch.now(), context_.steering.Holds(Other(context_.config.pair.side)));
  engine_->SetHasStandby(!rules().WhyUnprotected());
  engine_->SetUnrivalledUntil(context_.membership.unrivalled_until());
  engine_->SetWastedMemory(context_.load.host().wasted_memory);
  engine_->SetAllowance(context_.load.allowance());
  engine_->SetDealing(shards_.ShouldFork());
  const flow::Pace& pace = context_.load.pace();
  dealt_request_bytes_ = 0;
  const bool is_long_shut = gate_.shut_for(context_.watch.now()) >= kLongShut;
  if (is_long_shut || !pace.runs_engine) engine_->Settle();
  if (is_long_shut) return context_.watch.now() + kLongShut / 100;
  overload_.Note(context_.watch.awake(), context_.load.bottleneck(), context_.environment);
  engine_->ExtendSackDelay(pace.extra_sack_delay);
  engine_->ExtendSendDelay(pace.extra_send_delay);
  if (!pace.runs_engine) return kNever;
  if (engine_->deals() && !engine_->has_dealt() && context_.watch.now() < shards_.next_flush())
    return shards_.next_flush();
  return engine_->Flush(context_.watch.now(), pace.linger);
}

Instant Primary::EndTurn() {
  HITLESS_ASSERT(!engine_->has_dealt_requests());  // A commit and its sends are in one batch.
  durability_.MatchWalToRules();
  DropDismissedMate();
  PassBarrier();
  if (barrier_.oldest() != kNever && !rules().gating_mate()) context_.arbiter.ReadSoon();

  const sctp::WorkPaces::Released released_bytes = engine_->paces().released();
  const bool has_released = std::exchange(released_bytes_, released_bytes) != released_bytes;
  if (has_released) uncommitted_releases_.emplace_back(gate_.Mark(), released_bytes);
  gate_.EndTurn(log_.EndTurn(), context_.watch.now());
  const Instant grace_ends = durability_.EndTurn();
  NoteCatchUp();
  NoteRoom();
  const bool released = Release();
  ReportLoad();

  const bool more = NoteCommittedReleases() || (released && gate_.CanRelease(durability_.Committed())) ||
                    (mate_ && mate_->follower().wants_turn()) ||
                    (local_.wal() && local_.wal()->follower().wants_turn());
  const Instant input_due = ingress_->EndTurn(gate_.shut_for(context_.watch.now()));
  return more ? context_.watch.now() : std::min(input_due, grace_ends);
}

// Returns whether the pace may now let more go.
bool Primary::NoteCommittedReleases() {
  bool may_go_on = false;
  for (; !uncommitted_releases_.empty() && uncommitted_releases_.front().first <= gate_.passed();
       uncommitted_releases_.pop_front())
    may_go_on |= engine_->paces().OnCommitted(uncommitted_releases_.front().second);
  return may_go_on;
}

Instant Primary::NextRelease() {
  const Instant grace_ends = durability_.WeighDisks();
  return gate_.CanRelease(durability_.Committed()) ? kLongAgo : grace_ends;
}

void Primary::PassBarrier() {
  constexpr Duration kMateForwardsWithin = 1s;
  const Instant confirmed_at = context_.membership.confirmed_at();
  // A standby whose link stands still for so long is dropped.
  if (rules().gating_mate()) barrier_.OnMateHasSent(confirmed_at - kMateForwardsWithin);
  if (barrier_.oldest() >= confirmed_at) return;
  // While a denial waited, the peer may have completed its handshake.
  barrier_.DropIf(
      [&](const sctp::Datagram& denial) { return sctp::ReachesAssociation(log_.replica().associations, denial); });
  // A single gateway is confirmed for ever, but the barrier notes when each packet has passed.
  barrier_.Pass(
      std::min(confirmed_at, context_.watch.now() + 1ns), gate_,
      [&](const sctp::Route& route) { return egress_.MateServes() && !egress_.IsOwn(route.local); },
      [&](ByteView denial) { NoteIfRefusal(denial); });
}

void Primary::NoteIfRefusal(ByteView denial) {
  const auto init = replication::Refusals::RefusedBy(denial);
  if (!init) return;
  context_.refusals.Note(*init, context_.watch.now());
  if (session()) context_.link.Offer(session()->connection, link::Refusal{*init});
}

void Primary::RefuseAgain(const sctp::Datagram& init_ack) {
  const Instant now = context_.watch.now();
  if (const auto refusal = context_.refusals.InPlaceOf(init_ack.packet, now))
    barrier_.Hold({init_ack.route, *refusal}, now);
}

void Primary::DropDismissedMate() {
  if (mate_ && rules().Dismisses(mate_->incarnation())) {
    if (session()) Dismiss(session()->connection, "The primary has dropped this node.");
    mate_.reset();
  }
}

bool Primary::Release() {
  // Output that the fence would drop is better kept: the lease may yet be renewed.
  const Instant now = context_.watch.now();
  const bool leased = context_.membership.fence() >= now + context_.config.pair.lease_reserve();
  if (leased && !leased_) egress_.RepeatSamplesSentSince(leased_at_ - context_.config.pair.suspect_after);
  context_.counters.lease_lapses += std::exchange(leased_, leased) && !leased;
  if (!leased) return false;
  leased_at_ = now;

  const LogIndex committed = durability_.Committed();
  if (committed > durability_.inherited()) context_.revealed.OnCommitted(committed.value);
  const auto waited = gate_.Release(committed, now,
                                    Overloaded{[&](const replication::ToPeer& out) { egress_.Transmit(out.datagram); },
                                               [&](const sctp::SharedPackets& list) { egress_.TransmitAll(list); },
                                               [&](const replication::PerishableToPeer& out) {
                                                 egress_.TransmitSamples(out.output.datagram, now - out.held_at);
                                               },
                                               [&](const replication::ToApplication& out) {
                                                 context_.environment.Send(out.connection, out.frames);
                                               }});
  if (waited || log_.HasUnreplicatedCommitThrough(committed)) released_ = std::max(released_, committed);
  log_.OnReleased(committed);
  if (!waited) return false;
  context_.counters.commit.Add(*waited);
  if (const auto since = std::exchange(predecessor_heard_at_, std::nullopt)) {
    context_.counters.takeover.Add(context_.watch.AwakeSince(*since));
  }
  return true;
}

Primary::HandedOver Primary::HandOver() {
  HITLESS_ASSERT(!engine_->has_dealt());
  durability_.TellMateOfDisk();
  if (mate_) mate_->HandOver();
  HandedOver handed_over{session(), durability_.HandOver(), ingress_->TakeUnprocessed()};
  mate_.reset();
  return handed_over;
}

pair::Progress Primary::progress() const {
  pair::Progress progress;
  // The note of what was revealed follows the log's frontier, so a standby is admitted by that one too.
  if (mate_) progress.follower = mate_->progress(log_.released(), ingress_->PacketsWait());
  if (mate_) progress.follower->is_starved = MateAloneIsStarved();
  durability_.Describe(progress);
  progress.linked = progress.follower && progress.follower->linked;
  return progress;
}

void Primary::FillIn(pair::NodeStatus& status) const {
  status.keeps_up = ingress_->keeps_up();
  status.overdrawn = engine_->is_overdrawn();
}

void Primary::FillIn(Status& status) const {
  if (session()) {
    const bool pressed_lately = context_.watch.AwakeSince(mate_->link_gauge().lasted_until()) < 1min;
    status.link = context_.environment.Measure(session()->connection);
    status.link_warning = WarnOfLink(*status.link, pressed_lately);
  }
  status.shares_log = local_.wal() && !durability_.is_sole();
  status.wal_given_up = rules().wal_waived();
  status.overloaded = overload_.is_overloaded(context_.watch.awake());
  status.replication_lag_bytes = mate_ ? mate_->follower().feed().backlog() : 0;
  status.offenders = ingress_->offenders();
}

void Primary::NoteRoom() {
  const Wal* const wal = local_.wal();
  wal_is_out_of_room_ = durability_.is_out_of_room();
  sends_fill_wal_ =
      wal && log::DiskBudget::IsOutgrownBySends(local_.room(), log_.replica(), wal->follower().snapshot_size());
}

// While a long backlog drains, the quickest way to a standby is to let the applications read it at full speed.
void Primary::NoteCatchUp() {
  const AwakeTime awake = context_.watch.awake();
  const bool is_catching_up = session() && !durability_.mate_gates();
  if (!is_catching_up) drain_ = {};
  if (!is_catching_up || drain_.IsLongAndDraining(awake, mate_->follower().snapshot_size())) {
    catch_up_.Stop();
  } else {
    catch_up_.Note(awake, mate_->backlog(), mate_->follower().feed().Delay(awake), mate_->round_trip(),
                   mate_->piece_carried_at());
  }
  if (mate_) mate_->GuaranteeSnapshot(catch_up_.paces());
}

void Primary::HandOverIfStarved() {
  const pair::NodeStatus& mate = context_.mate.node_status();
  if (!context_.load.ShouldHandOverTo(mate.processor) || mate.in_maintenance) return;
  // Only the standby's flaws count. Starvation gives the primary flaws of its own, as when messages wait.
  const health::Verdict& verdict = context_.verdict;
  if (!verdict.in_sync() || verdict.LackOf(verdict.standby()) != pair::Lack::kNothing) return;
  if (rules().RequestSwitchover()) return;
  if (!context_.load.OnHandingOver(context_.watch.now())) return;
  context_.environment.Write(Severity::kAlarm, "starved",
                             "Other programs fill this machine's cores, and the standby's are free. Switching over.");
}

bool Primary::MateAloneIsStarved() const {
  return context_.mate.node_status().processor == pair::Processor::kStarved && !context_.load.is_starved();
}

void Primary::ReportWork(const mailbox::Server& server) {
  context_.load.OnWorkLoad({.queued_wait = ingress_->PacketsWait(),
                            .engine_wait = engine_->output_wait(),
                            .deliveries_wait = server.DeliveriesWait(),
                            .applications_wait = server.unfinished_for(),
                            .messages = context_.counters.sctp.messages_received,
                            .sends = context_.counters.mailbox.sends});
}

// What has been dealt to the shards is not in the log yet, but will be in this turn's batch.
// Even the narrowest windows may let in more than a thin link carries, and a mate would then never catch up. So the
// peers' packets wait for it too, though never for as long as their timeouts.
bool Primary::PacketsYieldToMate() const {
  constexpr Duration kFarBehind = 60ms;
  constexpr Duration kLongestWait = 60ms;
  if (durability_.mate_gates()) return true;
  return YieldsToMate() && mate_->follower().feed().Delay(context_.watch.awake()) >= kFarBehind &&
         ingress_->PacketsWait() < kLongestWait;
}

void Primary::ReportLoad() {
  const size_t backlog = mate_ ? mate_->backlog() + dealt_request_bytes_ + engine_->dealt_packet_bytes() : 0;
  context_.load.OnCommitLoad({.link_fill = YieldsToMate() ? mate_->link_gauge().Fill(backlog) : 0,
                              .packets_yield = PacketsYieldToMate(),
                              .wal_bytes = durability_.unsynced_bytes(),
                              .wal_wait = durability_.unsynced_for(),
                              .gate_bytes = gate_.bytes(),
                              .wal_is_out_of_room = wal_is_out_of_room_,
                              .sends_fill_wal = sends_fill_wal_});
}

}  // namespace hitless::node
