#include "sidecar/ownership.h"

#include "base/codec.h"
#include "sidecar/context.h"

namespace hitless::exec {
namespace {

// Resumed follows Lost at once, unless a twin owns the next lineage. Nothing tells us of that.
constexpr Duration kResumedWithin = 3s;
constexpr Duration kStepEvery = 1ms;  // of a handover

}  // namespace

void Ownership::OnResumed(const client::Resumed& resumed) {
  if (context_.succession.is_leaving()) return Leave();
  if (context_.succession.is_owner()) StepDown(Backlog::kKept);
  ApplicationCheckpoint predecessors;
  if (!resumed.checkpoint.empty()) Decoder{resumed.checkpoint}(predecessors);
  context_.counters.sudden_successions += predecessors.settled ? 0 : 1;
  context_.counters.associations_inherited += resumed.associations.size();
  Log("This program is the owner, and inherits {} associations.{}", resumed.associations.size(),
      predecessors.settled ? "" : " Its predecessor vanished.");

  context_.uplink->checkpoint() = {.settled = false, .ports = predecessors.ports, .clock = context_.clocks.latest()};
  stale_ports_end_ = kNever;
  context_.succession.Enter(Replaying(context_.settings.claim_within));
  context_.replays.OnResumed();
  if (!resumed.checkpoint.empty() || !resumed.associations.empty())
    context_.sip_links.OnSuccession(predecessors.sip_requests);
  context_.commons.muted = false;
  for (const client::Up& up : resumed.associations) context_.lifecycle.OnUp(up, 0, /*inherited=*/true);
  for (const client::Entry& entry : resumed.table) {
    if (const AssociationRef owner = context_.associations.Find(entry.association))
      owner->sequence_numbers.Inherit(entry);
  }
  context_.receipts.Inherit(resumed.table, context_.clocks.LeadOver(predecessors.clock));
  context_.lifecycle.CatchUp([this] {
    is_caught_up_ = true;
    const Instant deadline = stale_ports_end_ = Now() + context_.settings.claim_within;
    for (const auto& [id, each] : context_.associations.all) {
      if (each->state == Association::State::kUnclaimed || each->is_replaying()) each->deadline = deadline;
    }
    context_.lifecycle.OrderAll();
    context_.waiters.WakeAll(Waiter::For::kTurn, 0);
  });
  context_.calls.OrderAllListening();
  context_.lifecycle.OfferAllToListeners();
}

void Ownership::NoteEvent() {
  if (!context_.succession.is_owner() || is_caught_up_ || ++backlog_ != kLongBacklog) return;
  Log("A long backlog waits. The program is served while the rest of it comes.");
  context_.waiters.WakeAll(Waiter::For::kListening, 0);
  context_.lifecycle.OfferAllToListeners();
  context_.lifecycle.OrderAll();
}

void Ownership::OnDeposed() {
  if (context_.succession.is_leaving()) return Leave();
  Log("A twin has taken over, or a message has been skipped. This program loses its associations, and waits.");
  StepDown(Backlog::kWithheld);
}

// The failed sends and the ends of the associations follow, so we step down only after those.
void Ownership::OnLost() {
  Log("The gateway has lost its state, and with it all associations.");
  context_.inflow.CollectReads();
  context_.aside.SaveLastCopies();
  context_.associations.OnStateLost();
  resumed_by_ = context_.now + kResumedWithin;
}

void Ownership::OnNotResumed() {
  Log("This program has not been given the new state, and waits.");
  if (context_.succession.is_leaving()) return Leave();
  StepDown(Backlog::kKept);
  for (const AssociationRef& association : context_.associations.OldestFirst()) context_.inflow.Pump(*association);
}

// The associations are no longer ours, and the program keeps no write for its next turn.
void Ownership::GiveUpPlace(auto phase, Backlog backlog) {
  context_.commons.muted = true;
  const uint64_t lost_before = context_.counters.writes_lost;
  context_.commits.WriteOff(/*is_undone=*/context_.can_commit());
  if (context_.succession.is_owner()) has_lost_writes_ = context_.counters.writes_lost != lost_before;
  context_.succession.Enter(phase);
  resumed_by_ = kNever;
  Disown(backlog);
}

void Ownership::StepDown(Backlog backlog) {
  GiveUpPlace(Waiting{}, backlog);
  BreakDisowned();
}

void Ownership::Disown(Backlog backlog) {
  context_.calls.ForgetOrders();
  context_.inflow.OnDisowned();
  context_.associations.BeforeDisowning();
  context_.associations.awaited.clear();
  context_.associations.address_claims = {};
  for (const auto& [id, association] : std::exchange(context_.associations.all, {})) {
    association->dues = {};
    if (backlog == Backlog::kKept && association->has_messages()) {
      context_.associations.all.emplace(id, association);
      continue;
    }
    association->forgotten = association->down = true;
    association->waiting.clear();
    disowned_.push_back(association);
  }
  const auto is_gone = [&](const AssociationRef& each) {
    return !context_.associations.all.contains(each->up.association);
  };
  std::erase_if(context_.associations.unclaimed, [&](const auto& entry) { return is_gone(entry.second); });
  for (Socket& socket : context_.sockets.all()) {
    std::erase_if(socket.arrivals, is_gone);
    if (backlog == Backlog::kWithheld) socket.pipe.Withhold();
    if (backlog != Backlog::kKept) SilenceDisowned(socket);
  }
  context_.waiters.WakeAll(Waiter::For::kEnd, 0);
  context_.waiters.WakeAll(Waiter::For::kTurn, ENETDOWN);
  for (const auto& [context, connecting] : std::map(context_.associations.connecting))
    context_.lifecycle.FailConnect(*connecting, ENETDOWN);
  context_.lifecycle.GiveUpCatchingUp();
  is_caught_up_ = false;
  backlog_ = 0;
}

// An association that has ended well has not done so for a program that is not given all of it.
void Ownership::SilenceDisowned(Socket& socket) {
  std::set<AssociationRef> ended;
  socket.pipe.Silence([&](const Record& record) {
    if (record.role != Record::Role::kLive || !record.association->forgotten) return false;
    if (record.is_message()) socket.slot.cut_short = true;
    if (record.header.ends_gracefully) ended.insert(record.association);
    return record.is_message() || record.header.ends_gracefully;
  });
  if (socket.style != Socket::Style::kOneToMany) return;
  for (const AssociationRef& each : ended) context_.sockets.Give(socket, AssociationLost(socket, *each, {}));
}

void Ownership::BreakDisowned() {
  context_.commons.paused = false;
  for (const AssociationRef& association : std::exchange(disowned_, {})) {
    if (association->socket) context_.lifecycle.End(*association, {.reason = client::CloseReason::kGatewayFailed}, 0);
  }
}

void Ownership::Pause() {
  context_.commons.paused = true;
  for (Socket& socket : context_.sockets.all()) socket.pipe.Withhold();
}

bool Ownership::IsOnLastCopies() const {
  if (context_.succession.is_leaving()) return false;
  const auto keeps_one = [](const auto& entry) { return entry.second->lost && entry.second->has_messages(); };
  const auto is_one = [](const Record& record) { return record.is_message() && record.association->lost; };
  const auto holds_one = [&](const Socket& socket) { return std::ranges::any_of(socket.pipe.records(), is_one); };
  return context_.now < context_.inflow.last_copy_read() + context_.settings.finish_within ||
         std::ranges::any_of(context_.associations.all, keeps_one) || context_.sockets.AnyOf(holds_one);
}

void Ownership::HandOver() {
  if (context_.succession.is_leaving()) return;
  if (!context_.succession.is_owner()) return Leave();
  Log("Handing over, once the program has finished what it has read.");
  context_.succession.Enter(Draining(context_.now, context_.settings.finish_within));
}

void Ownership::StepDraining(Draining& draining) {
  using enum Draining::Stage;
  Commits& commits = context_.commits;
  const bool has_read = context_.counters.messages_read != 0;
  const bool has_contract = context_.settings.contract.is_declared();
  passes_answers_ |= context_.receipts.CountOutstanding().requests != 0;
  const size_t passed_over = draining.stage() == kBacklog && passes_answers_ ? context_.answers.Pass() : 0;
  const Receipts::Outstanding open = context_.receipts.CountOutstanding();
  // So many open requests can be finished by a successor alone.
  const size_t left = draining.stage() == kBacklog ? passed_over : open.forwarded;
  const Draining::Facts facts{.has_contract = has_contract,
                              .is_clear = commits.cadence().is_clear(),
                              .sender_waits = !context_.sockets.backed_up.empty(),
                              .has_unfinished = open.reads > left || context_.receipts.MayHoldReadsInDoubt(),
                              .has_open_requests = open.requests != 0,
                              .is_pair_stalled = commits.is_pair_stalled(),
                              .has_input = !context_.sockets.unread.empty(),
                              .last_stir = commits.last_stir(),
                              .last_read = commits.last_read(),
                              .last_part = has_read && !has_contract ? context_.outflow.last_part() : kLongAgo};
  const Draining::Stage stage = draining.Step(context_.now, facts, context_.threads);
  if (stage != kBacklog && !context_.commons.paused) Pause();
  if (facts.sender_waits && !context_.uplink->is_reserve_spent()) context_.uplink->SpendReserve();
  if (stage == kLastCall && has_read && !has_contract) {
    for (const auto& [id, association] : context_.associations.all) {
      const bool is_stuck =
          association->dues.congested && association->is_up() && !context_.uplink->client().HasRoom(id);
      if (is_stuck && !association->is_signaling)
        CutOff(*association, "leaves no room for what the program has to write");
    }
  }
  if (stage == kOutOfTime && has_read) CutOffUnfinished(draining);
  if (stage != kFinished && stage != kOutOfTime) return;
  context_.closes.CarryOutAll();
  context_.closes.CarryOutShutdowns();
  BeginSettling(Parted::kLivesOn);
}

// The rest of an answer has nowhere to wait, so the peer gets what was accepted and then the end, and no stream with a
// hole. The program is not told: it might close its socket, and with that discard what is its successor's.
void Ownership::CutOff(Association& association, std::string_view why) {
  if (!association.is_up() || std::exchange(association.cut_off, true)) return;
  Log("{} {}. Shutting the association down.", association.Describe(), why);
  association.dues.ending = std::max(association.dues.ending, Ending::kShutdown);
  context_.uplink->Note(association);
  context_.commits.OnStir();
}

// The program may be in the middle of an answer. Unless a thread is at work, parts that come seldom are more likely a
// heartbeat, so that is only reported. So are signaling messages, whose peer would lose more by the association's end.
// With a contract it is known which requests are cut short, and those are given again or set aside.
void Ownership::CutOffUnfinished(const Draining& draining) {
  const bool at_work = context_.threads.HasThreadAtWork();
  const bool has_stopped = draining.is_silent() && !at_work;
  for (const auto& [id, association] : context_.associations.all) {
    const bool is_written_to = association->dues.congested || (association->late_parts != 0 && !has_stopped);
    if (!is_written_to || !association->is_up() || association->cut_off) continue;
    if (!context_.settings.contract.is_declared() && !association->is_signaling &&
        (at_work || association->has_streamed)) {
      CutOff(*association, "may lack the end of an answer");
    } else {
      ++context_.counters.answers_maybe_cut;
      Log("The program was still writing to {}. If that was an answer, its end is lost.", association->Describe());
    }
  }
}

void Ownership::OnProgramEnded(Parted parted) {
  if (Settling* const settling = context_.succession.As<Settling>()) settling->has_program_ended = true;
  if (context_.succession.is_over()) return;
  if (!context_.succession.is_owner()) return Leave();
  for (Socket& socket : context_.sockets.all()) {
    // A client that writes first, and gives up when that fails, would never get past an association that has ended.
    const bool is_in_the_way = socket.slot.awaits_first_receive && socket.slot.has_refused_send;
    if (context_.settings.close_on_exit || is_in_the_way) context_.closes.CarryOut(socket);
  }
  if (has_succeeded_) context_.closes.CarryOutShutdowns();
  BeginSettling(parted);
}

void Ownership::BeginSettling(Parted parted) {
  Pause();
  context_.commons.muted = true;
  for (Socket& socket : context_.sockets.all()) {
    if (!socket.slot.accepting) context_.outflow.Drain(socket);  // Without its plug, that would poll writable.
  }
  context_.commits.Conclude(parted);
  context_.outflow.SetFailuresAside();
  context_.succession.Enter(Settling(context_.now, /*is_told=*/context_.succession.Is<Draining>()));
  context_.lifecycle.OrderAll();
  context_.uplink->SpendReserve();
  context_.uplink->Retry();
  context_.uplink->checkpoint().settled = true;
  context_.uplink->checkpoint().sip_requests = SipLinks::UnansweredAmong(context_.receipts.open());
}

void Ownership::StepSettling(Settling& settling) {
  if (context_.now >= settling.slow_peers_until) {
    context_.uplink->AbortFull([&](const Association& association, const Write& write) {
      context_.aside.AddUnsent(association, write.AsFailure(association.up.association));
    });
  }
  if (!settling.has_program_ended && context_.commits.may_expose_requests()) {
    if (context_.now >= settling.watched_until) context_.receipts.open().OnEffect();
    settling.deadline = Settling(context_.now).deadline;
    return;
  }
  const auto has_writes = [](const auto& entry) { return !entry.second->dues.writes.empty(); };
  const bool is_settled = has_lost_state() || (context_.uplink->is_settled() && context_.aside.is_settled() &&
                                               std::ranges::none_of(context_.associations.connecting, has_writes));
  // An exit waits for the pair as any other effect does, unless we are told to stop.
  const bool waits = context_.commits.has_exited() && context_.uplink->has_unaccepted_writes() && !is_stop_asked_;
  if (is_settled || (context_.now >= settling.deadline && !waits)) Leave();
}

void Ownership::Leave() {
  const auto is_handed_over = [](const Record& record) { return record.is_message() && !record.association->lost; };
  for (const auto& [id, association] : context_.associations.all) {
    if (!association->lost) context_.counters.unread_handed_over += association->count_messages();
  }
  for (const Socket& socket : context_.sockets.all()) {
    context_.counters.unread_handed_over += std::ranges::count_if(socket.pipe.records(), is_handed_over);
  }
  GiveUpPlace(Left(context_.now), context_.succession.is_owner() ? Backlog::kWithheld : Backlog::kCutShort);
  context_.aside.Close();
  // Only a crash counts against the messages that wait.
  if (is_stop_asked_ || has_succeeded_) context_.uplink->client().Finish(0s);
  context_.uplink.reset();
}

Instant Ownership::Turn() {
  context_.answers.Turn();
  Succession& succession = context_.succession;
  if (Draining* const draining = succession.As<Draining>()) {
    StepDraining(*draining);
  } else if (Settling* const settling = succession.As<Settling>()) {
    StepSettling(*settling);
  } else if (const Left* const left = succession.As<Left>()) {
    if (context_.now < left->goodbyes_until) return left->goodbyes_until;
    BreakDisowned();
    return kNever;
  } else {
    return kNever;
  }
  return succession.Is<Left>() ? context_.now : context_.now + kStepEvery;
}

// Stops what a predecessor had listened on, if this program has had its time and does not.
void Ownership::Tick() {
  if (context_.now >= resumed_by_) return OnNotResumed();
  if (context_.now < stale_ports_end_ || context_.succession.is_leaving()) return;
  stale_ports_end_ = kNever;
  for (const uint16_t port : std::vector(context_.uplink->checkpoint().ports)) context_.calls.ReleasePort(port);
}

}  // namespace hitless::exec
