#include "sidecar/stack.h"

#include "base/overloaded.h"

namespace hitless::exec {
namespace {

constexpr Duration kTick = 50ms;
// A socket may go with one of the program's processes, without a call of close. The others have this long to follow.
constexpr Duration kDropGrace = 250ms;
constexpr int kReplaysShare = 9;
constexpr Duration kLongestPause = 250ms;

}  // namespace

Stack::Stack(const Settings& settings, const Program& program, Threads& threads, Poller& poller,
             std::unique_ptr<client::Client> client, Commons& commons, int commons_file, const Counters& earlier)
    : program_(program),
      poller_(poller),
      commons_file_(commons_file),
      context_(settings, commons, poller, threads, earlier) {
  commons.muted = commons.paused = false;
  context_.pair = client->pair();
  poller.Watch(client->descriptor(), Poller::Source::kGateway);
  context_.uplink.emplace(std::move(client), context_.receipts.open(), context_.counters,
                          [this](Association& association) { context_.associations.RemoveIfSpent(association); });
}

Context& Stack::AtPresent() {
  context_.now = Now();
  return context_;
}

void Stack::OnVisit(Visit visit) {
  if (visit.request.call == Call::kAttach) return visit.caller.Give({}, {}, commons_file_);
  if (visit.request.call == Call::kAwaitInput) {
    commits().cadence().OnAboutToSleep(context_.now);
    return context_.sockets.AwaitInput(visit);
  }
  AtPresent().calls.OnVisit(std::move(visit));
}

void Stack::OnPipe(uint32_t index, uint32_t events) {
  Socket* const socket = context_.sockets.Find(index);
  if (socket) context_.sockets.OnEvents(Now(), *socket, events);
}

void Stack::OnProcessDied(pid_t process) {
  context_.threads.Leave(process);
  AtPresent().commits.OnProcessDied();
}

// Before the first read it can have held nothing. That read may not have been collected yet.
void Stack::OnDescendantDied() {
  AtPresent().inflow.CollectReads();
  if (context_.counters.messages_read != 0) context_.commits.OnProcessDied();
}

// A socket that this process was the last to use, and that has gone though the process lives, was closed on exec.
void Stack::OnProgramReplaced(pid_t process) {
  for (Socket& socket : AtPresent().sockets.all()) {
    if (socket.user != process) continue;
    socket.user = 0;
    const bool has_gone = socket.slot.closers == 0 && !socket.is_close_put_off && socket.pipe.IsHungUp();
    if (has_gone && !context_.succession.is_over()) context_.calls.Close(socket);
  }
}

void Stack::OnGateway() {
  if (!AtPresent().uplink || !context_.uplink->client().Receive(events_, 0s)) return;
  for (client::Event& event : events_) {
    if (context_.commits.must_end_program()) return;  // It must not become the owner again.
    if (context_.uplink) OnEvent(std::move(event));
    context_.ownership.NoteEvent();
  }
  // Replays take thousands of turns, so a long backlog gets only a part of the time while any is making progress.
  if (context_.ownership.has_long_backlog() && context_.now < context_.replays.last_step() + kTick) {
    gateway_resumes_at_ = Now() + std::min<Duration>(kReplaysShare * (Now() - context_.now), kLongestPause);
    poller_.Forget(context_.uplink->client().descriptor());
  }
}

Instant Stack::PaceGateway() {
  if (context_.now >= gateway_resumes_at_) {
    gateway_resumes_at_ = kNever;
    if (context_.uplink) poller_.Watch(context_.uplink->client().descriptor(), Poller::Source::kGateway);
  }
  return gateway_resumes_at_;
}

void Stack::OnEvent(client::Event event) {
  const auto queue = [&](client::Association id) { context_.inflow.OnEvent(id, std::move(event)); };
  std::visit(
      Overloaded{[&](const client::Message& message) { queue(message.association); },
                 [&](const client::SendFailed& failed) {
                   // Those that follow Deposed are of associations which the program has lost whole.
                   if (!SetAsideIfLate(failed, event.maybe_seen) && is_owner()) queue(failed.message.association);
                 },
                 [&](const client::PathChanged& path) { queue(path.association); },
                 [&](const client::Down& down) { queue(down.association); },
                 [&](const client::Up& up) { context_.lifecycle.OnUp(up, event.sequence, /*inherited=*/false); },
                 [&](const client::Answered& answered) { context_.lifecycle.OnAnswered(answered); },
                 [&](const client::Writable&) { context_.uplink->Retry(); },
                 [&](const client::Resumed& resumed) {
                   CompareClocks();
                   context_.ownership.OnResumed(resumed);
                 },
                 [&](const client::Deposed&) { context_.ownership.OnDeposed(); },
                 [&](const client::Lost&) { context_.ownership.OnLost(); },
                 [&](const client::Refused& refused) { Log("{} refuses us: {}.", refused.endpoint, refused.reason); },
                 [&](const client::Reachability& news) {
                   news.reachable ? Log("The gateway can be reached again.")
                                  : Log("No gateway can be reached: {}.", news.reason);
                 },
                 [&](const client::SpoolWaits& waits) { Log("{}", waits.reason); },
                 [&](const client::Spooled&) { context_.aside.OnSpooled(); }, [](const auto&) {}},
      event.what);
}

// The failures of a lost lineage may come long after its ends, when the program knows those associations no more. Any
// commit consumes such a notice, so it cannot wait to be read.
// A twin that waits gets no Lost. It knows them by `maybe_seen`, which the unaccepted sends behind a Deposed lack.
bool Stack::SetAsideIfLate(const client::SendFailed& failed, bool maybe_seen) {
  const AssociationTable::Former* const former = context_.associations.FindFormer(failed.message.association);
  if (!former || !(former->lost || (maybe_seen && !is_owner()))) return false;
  ++context_.counters.sends_failed;
  Association absent;
  absent.up = former->up;
  context_.aside.AddUnsent(absent, failed);
  if (is_owner()) context_.uplink->NoteAnswer();
  return true;
}

// What the program has done is committed before it is given more.
Instant Stack::Turn() {
  context_.commons.outbox.SetAttention(WriteOutbox::Attention::kAtOnce);
  AtPresent().outflow.ReleaseFull();
  if (context_.now >= next_tick_) Tick();
  const Instant closes_due = context_.closes.Turn();
  const Instant commit_due = context_.commits.Turn();
  const Instant due = std::min({next_tick_, closes_due, commit_due, context_.resets.Turn(), context_.replays.Turn(),
                                context_.ownership.Turn(), context_.aside.Turn(), PaceGateway(),
                                context_.inflow.PumpBacklogs(), AtPresent().inflow.Feed()});
  const bool has_more = !context_.sockets.readable.empty() || context_.commits.has_news();
  context_.sockets.WakePollers();
  context_.counters.reads_open = context_.receipts.open().all().size();
  return has_more || !context_.outflow.MaySleepUntil(due) ? context_.now : due;
}

void Stack::Tick() {
  next_tick_ = context_.now + kTick;
  context_.waiters.Wake([&](const Waiter& waiter) { return waiter.deadline <= context_.now; }, 0);
  for (Socket& socket : context_.sockets.all()) {
    if (socket.awaits_room) context_.sockets.QueueForFeeding(socket);  // It may have been memory that was short.
  }
  if (!context_.succession.Is<Settling>()) CloseDropped();
  CompareClocks();
  context_.receipts.Tick();
  ComplainOfNoRest();
  context_.aside.Tick();
  context_.retainer.Tick();
  context_.rejoins.Tick();
  if (is_owner()) context_.ownership.Tick();
  if (!is_owner()) return;
  context_.uplink->Retry();
  context_.replays.Tick();
  context_.lifecycle.Tick();
}

void Stack::CompareClocks() {
  if (const auto clock = context_.uplink ? context_.uplink->client().ReadPrimaryClock() : std::nullopt)
    context_.clocks.Note({clock->lineage, clock->epoch, time(nullptr) - clock->time / 1s});
}

void Stack::ComplainOfNoRest() {
  constexpr Duration kRestsWithin = 5s;
  const std::map<OpenReads::Id, OpenReads::Read>& open = context_.receipts.open().all();
  if (!context_.commons.needs_proof_of_rest || open.empty() || open.begin()->second.is_unread) return;
  if (context_.now < open.begin()->second.read_at + kRestsWithin) return;
  context_.complaints.Add(
      "The program has not been at rest for 5 s, so none of its reads since is finished. If it does not wait for a "
      "message in the thread that has read the last, as in Erlang, declare --finished-by answer instead.");
}

bool Stack::IsOrphaned() const {
  if (context_.settings.close_on_exit || !is_owner() || context_.associations.all.empty()) return false;
  const auto is_there = [](const Socket& socket) {
    return (socket.dropped_at == kNever && !socket.pipe.IsHungUp()) || socket.slot.closers != 0;
  };
  if (context_.sockets.AnyOf(is_there)) return false;
  std::set<pid_t> callers;
  for (const Socket& socket : context_.sockets.all()) callers.insert(socket.last_caller);
  return !callers.empty() && std::ranges::all_of(callers, Program::HasEnded);
}

// Linux closes the sockets of a process that dies, and may tell its parent only seconds later. If all went together,
// their messages are a successor's.
void Stack::CloseDropped() {
  std::optional<bool> dying;
  for (Socket& socket : context_.sockets.all()) {
    if (socket.is_close_put_off || socket.dropped_at > context_.now - kDropGrace) continue;
    if (!dying) dying = program_.IsDying();
    if (std::exchange(socket.was_dying, *dying) || *dying) {
      socket.dropped_at = context_.now;
    } else {
      const bool leaves = socket.went_with_all && context_.inflow.can_leave_more();
      context_.calls.Close(socket, leaves ? Calls::Closing::kWithAll : Calls::Closing::kWithProcess);
    }
  }
}

}  // namespace hitless::exec
