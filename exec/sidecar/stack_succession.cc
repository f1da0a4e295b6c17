#include "base/codec.h"
#include "sidecar/stack.h"

namespace hitless::exec {
namespace {

// A program must have acted on its replays before it is given data. It has once it has read them, has been silent for
// so long, and has nothing left to run. One that never rests is given data after the longer time.
constexpr Duration kSilenceAfterReplays = 10ms;
constexpr Duration kLongestAfterReplays = 1s;
constexpr Duration kQuickestReply = 1ms, kSlowestReply = 20ms;  // in a replay
// Replies that are slow may add up, and a look at thousands of threads is slow too. The rest are then the quickest.
constexpr Duration kForSlowReplies = 250ms;
constexpr Duration kAnnouncementsFollowWithin = 100ms;
constexpr Duration kLongestForSlowPeers = 1s;
constexpr Duration kLongestSettling = 3s;
// A program that has been told to stop may say goodbye to its peers. It is then told that they are gone, so that it
// does not wait for their answers.
constexpr Duration kForGoodbyes = 50ms;
// Resumed follows Lost at once, unless a twin owns the next lineage. Nothing tells us of that.
constexpr Duration kResumedWithin = 3s;
constexpr Duration kForOwnPauses = 10s;  // in one handover

Duration OwnWork() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

void Stack::OnResumed(const client::Resumed& resumed) {
  if (phase_ >= Phase::kDraining) return Leave();
  if (is_owner()) StepDown(Backlog::kKept);
  Will predecessors;
  if (!resumed.checkpoint.empty()) Decoder{resumed.checkpoint}(predecessors);
  predecessor_vanished_ = !predecessors.settled;
  counters_.sudden_successions += predecessor_vanished_ ? 1 : 0;
  counters_.reads_maybe_lost += predecessors.last_reads;
  counters_.associations_inherited += resumed.associations.size();
  Log("This program is the owner, and inherits {} associations.{}", resumed.associations.size(),
      predecessor_vanished_ ? " Its predecessor vanished." : "");
  if (predecessors.last_reads != 0)
    Log("Its predecessor may not have acted on its last {} reads.", predecessors.last_reads);

  will_ = {.settled = false, .ports = predecessors.ports};
  stale_ports_end_ = resumed_by_ = kNever;
  phase_ = Phase::kReplaying;
  has_replayed_ = false;
  held_for_ = 0s;
  claims_.reset();
  commons_.muted = false;
  phase_deadline_ = kNever;
  for (const client::Up& up : resumed.associations) OnUp(up, 0, /*inherited=*/true);
  CatchUp([this] {
    caught_up_ = true;
    const Instant deadline = stale_ports_end_ = Now() + settings_.claim_within;
    for (const auto& [id, each] : associations_) {
      if (each->state == Association::State::kUnclaimed || each->is_replaying()) each->deadline = deadline;
    }
    OrderAll();
    Wake([](const Waiter& waiter) { return waiter.what == Waiter::For::kTurn; }, 0);
  });
  for (const auto& [port, socket] : by_port_) {
    if (socket->state == Socket::State::kListening) OrderListening(*socket);
  }
  for (const auto& [id, association] : std::map(unclaimed_)) OfferToListener(*association);
}

void Stack::OnDeposed() {
  if (phase_ >= Phase::kDraining) return Leave();
  Log("A twin has taken over. This program loses its associations, and waits.");
  StepDown(Backlog::kWithheld);
}

// The failed sends and the ends of the associations follow, so we step down only after those.
void Stack::OnLost() {
  Log("The gateway has lost its state, and with it all associations.");
  for (const auto& [id, association] : associations_) association->lost = true;
  resumed_by_ = now_ + kResumedWithin;
}

void Stack::OnNotResumed() {
  Log("This program has not been given the new state, and waits.");
  if (phase_ >= Phase::kDraining) return Leave();
  StepDown(Backlog::kKept);
  for (const auto& [id, association] : std::map(associations_.begin(), associations_.end())) Pump(*association);
}

void Stack::StepDown(Backlog backlog) {
  phase_ = Phase::kWaiting;
  Disown(backlog);
  BreakDisowned();
}

// The associations are no longer ours, and the program keeps no write for its next turn.
void Stack::Disown(Backlog backlog) {
  commons_.muted = true;
  uplink_->WriteOff();
  listening_.clear();
  awaited_.clear();
  address_claims_ = {};
  bequeathed_ = 0;
  for (const auto& [id, association] : std::exchange(associations_, {})) {
    association->dues = {};
    if (backlog == Backlog::kKept && association->has_messages()) {
      associations_.emplace(id, association);
      continue;
    }
    association->forgotten = association->down = true;
    if (association->lost) counters_.unread_discarded += association->count_messages();
    association->waiting.clear();
    disowned_.push_back(association);
  }
  const auto is_gone = [&](const AssociationRef& each) { return !associations_.contains(each->up.association); };
  std::erase_if(unclaimed_, [&](const auto& entry) { return is_gone(entry.second); });
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (!socket) continue;
    std::erase_if(socket->arrivals, is_gone);
    if (backlog == Backlog::kWithheld) socket->pipe.Withhold();
    if (backlog != Backlog::kKept) SilenceDisowned(*socket);
  }
  Wake([](const Waiter& waiter) { return waiter.what == Waiter::For::kEnd; }, 0);
  Wake([](const Waiter& waiter) { return waiter.what == Waiter::For::kTurn; }, ENETDOWN);
  for (const auto& [context, connecting] : std::map(connecting_)) FailConnect(*connecting, ENETDOWN);
  for (const Mark& mark : std::exchange(marks_, {})) mark.then();
  caught_up_ = false;
}

// An association that has ended well has not done so for a program that is not given all of it.
void Stack::SilenceDisowned(Socket& socket) {
  std::set<AssociationRef> ended;
  socket.pipe.Silence([&](const Record& record) {
    if (record.role != Record::Role::kLive || !record.association->forgotten) return false;
    if (record.is_message()) socket.slot.cut_short = true;
    if (record.is_message() && record.association->lost) ++counters_.unread_discarded;
    if (record.header.ends_gracefully) ended.insert(record.association);
    return record.is_message() || record.header.ends_gracefully;
  });
  if (socket.style != Socket::Style::kOneToMany) return;
  for (const AssociationRef& each : ended) Give(socket, AssociationLost(socket, *each, {}));
}

void Stack::BreakDisowned() {
  commons_.paused = false;
  for (const AssociationRef& association : std::exchange(disowned_, {})) {
    if (association->socket) End(*association, {.reason = client::CloseReason::kGatewayFailed}, 0);
  }
}

// What passes between a call and its claim is our wait, and not the program's.
void Stack::NoteClaimed(const Socket& socket) {
  if (awaited_.empty()) return;
  if (!claims_) claims_ = {now_, now_};
  claims_->second = std::max(claims_->second, socket.asked_at);
}

void Stack::BeginReplay(Association& association) {
  if (!association.inherited || (association.down && !association.has_messages())) return;
  if (association.transcript.overflowed()) return FailReplay(association, "cannot be given so long an exchange");
  if (!association.transcript.steps().empty()) {
    association.replay.emplace(association.transcript);
    has_replayed_ = true;
    association.deadline = now_ + settings_.claim_within;
  }
  StepReplay(association);
}

void Stack::GiveReplayed(Association& association) {
  for (Letter& letter : association.replay ? association.replay->TakeDue() : std::vector<Letter>()) {
    Record record = MessageRecord(*association.socket, association, std::move(letter), /*unordered=*/false);
    record.role = Record::Role::kReplayed;
    Give(*association.socket, std::move(record));
  }
}

void Stack::StepReplay(Association& association) {
  last_activity_ = last_replay_step_ = now_;
  if (phase_ == Phase::kReplaying) phase_deadline_ = kNever;
  GiveReplayed(association);
  if (association.is_replaying()) return;
  counters_.replays_done += association.replay ? 1 : 0;
  // While others are still being replayed, its announcements may be about those.
  association.deadline = phase_ == Phase::kReplaying ? kNever : now_ + kAnnouncementsFollowWithin;
  awaited_.erase(&association);
  Pump(association);
}

// Returns whether the write is part of a replay, and so not for the peer.
bool Stack::Replayed(Association& association, const Write& write) {
  if (!association.replay) return false;
  const bool was_replaying = association.is_replaying();
  const Replay::Verdict verdict =
      association.replay->OnWritten(write.payload, ntohl(write.info.sinfo_ppid), write.info.sinfo_stream);
  if (verdict == Replay::Verdict::kPass) return false;
  ++counters_.answers_withheld;
  if (verdict == Replay::Verdict::kFailed) {
    FailReplay(association, "has rejected what its predecessor accepted");
  } else if (was_replaying) {
    if (held_.empty()) held_since_ = Now();
    held_.insert(association.socket);
    StepReplay(association);
  } else {
    GiveReplayed(association);
  }
  return true;
}

// No peer replies in the instant in which `send` returns, and programs have races that rely on that.
Instant Stack::ReleaseHeld() {
  if (held_.empty()) return kNever;
  const Duration age = now_ - held_since_;
  const bool patient = age < kSlowestReply && held_for_ < kForSlowReplies;
  if (age < kQuickestReply || (patient && IsProgramBusy())) return now_ + kQuickestReply;
  held_for_ += Now() - held_since_;
  feedable_.merge(held_);
  held_.clear();
  FeedPipes();
  return kNever;
}

// The peer will open a new association, and begin again. The program may still make something of the messages.
void Stack::FailReplay(Association& association, std::string_view why) {
  ++counters_.replays_failed;
  association.replay.reset();
  association.deadline = kNever;
  awaited_.erase(&association);
  if (association.down) return Pump(association);
  Log("The program {}. Aborting the association with {} port {}.", why, association.peers.front().ToString(),
      association.up.peer_port);
  association.failed_replay = true;
  association.dues.ending = Ending::kAbort;
  uplink_->Note(association);
}

// A thread that sleeps may be waiting for us. It says so before it sleeps, so we look at that last.
bool Stack::IsProgramBusy() {
  if (program_.IsBusy()) return true;
  const uint32_t waits = commons_.waits;
  return std::exchange(waits_seen_, waits) != waits;
}

// Silence alone proves nothing on a busy machine, where the program may only be waiting for a core, or for us.
bool Stack::HasProgramRested(Duration silence) {
  return ((unread_.empty() && held_.empty()) || commons_.paused) && now_ >= last_activity_ + silence &&
         !uplink_->has_senders_waiting() && !IsProgramBusy();
}

uint32_t Stack::CountThreadsAtWork() {
  return std::ranges::count_if(commons_.at_work, [](std::atomic<pid_t>& entry) {
    pid_t thread = entry;
    if (thread != 0 && kill(thread, 0) != 0 && errno == ESRCH) entry.compare_exchange_strong(thread, 0);
    return entry != 0;
  });
}

// Time alone does not show that they have been acted on, unless the program has been given it for that.
uint32_t Stack::CountLastReads() {
  const bool in_doubt = phase_ != Phase::kDraining && uplink_->unanswered().has_any();
  const auto open_requests = static_cast<uint32_t>(std::min<uint64_t>(uplink_->unanswered().requests(), UINT32_MAX));
  return std::max(last_reads_.Count(in_doubt ? last_reads_.latest() : now_), open_requests);
}

// The reads without an answer, on the associations that could still take one.
uint64_t Stack::CountStillOwed() const {
  uint64_t count = 0;
  for (const auto& [id, each] : associations_) {
    if (each->socket && each->is_up() && !each->shut_down_here && !each->cut_off) count += each->unanswered.opaque();
  }
  return count;
}

void Stack::Pause() {
  commons_.paused = true;
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (socket) socket->pipe.Withhold();
  }
}

// A relay cannot finish its requests without their answers, and its successor would drop those. The answers pass the
// requests that lie before them, each of which would need an answer in its turn. RFC 6733, 2.1.1 expects no order, but
// warns of a disconnect that passes a message: the program would close its socket on that.
void Stack::PassAnswers() {
  std::vector<AssociationRef> answering;
  for (const auto& [id, association] : associations_) {
    const bool is_read = association->socket && !association->socket->discards;
    if (is_read && association->carries_diameter && !association->waiting.empty() && !association->is_replaying()) {
      answering.push_back(association);
    }
  }
  for (const AssociationRef& association : answering) {
    const std::deque<client::Event>& waiting = association->waiting;
    const auto last = std::find_if(waiting.rbegin(), waiting.rend(), [](const auto& event) { return IsAnswer(event); });
    for (auto count = waiting.rend() - last; count > 0 && association->state == Association::State::kOpen; --count) {
      client::Event event = std::move(association->waiting.front());
      association->waiting.pop_front();
      Deliver(*association, event);
    }
  }
  const auto is_answer = [](const Record& record) {
    return record.is_message() && record.association->carries_diameter && IsAnswer(record.payload);
  };
  const auto disconnects = [&](const Record& record) {
    return is_answer(record) && ClassifyDiameter(record.payload).effect == Move::Effect::kClose;
  };
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (!socket || !socket->pipe.TakeBackBacklog([&] { SettleReads(*socket); })) continue;
    if (std::ranges::any_of(socket->pipe.records(), disconnects)) {
      Feed(*socket);
    } else {
      socket->pipe.FeedAhead(is_answer);
    }
    if (socket->pipe.has_unread()) unread_.insert(socket.get());
  }
}

// The rest of an answer has nowhere to wait, so the peer gets what was accepted and then the end, and no stream with a
// hole. The program is not told: it might close its socket, and with that discard what is its successor's.
void Stack::CutOff(Association& association, std::string_view why) {
  if (!association.is_up() || std::exchange(association.cut_off, true)) return;
  Log("{} port {} {}. Shutting the association down.", association.peers.front().ToString(), association.up.peer_port,
      why);
  association.dues.ending = std::max(association.dues.ending, Ending::kShutdown);
  uplink_->Note(association);
  last_activity_ = now_;
}

void Stack::CutOffCongested() {
  for (const auto& [id, association] : associations_) {
    if (!association->dues.congested || !association->is_up() || uplink_->client().HasRoom(id)) continue;
    CutOff(*association, "leaves no room for what the program has to write");
  }
}

// Those to which the program may be in the middle of an answer. Unless a thread is at work, one whose parts come more
// seldom than `rest_for` could not be told from a finished one anyway, and is more likely a heartbeat.
std::vector<AssociationRef> Stack::FindUnfinished() {
  std::vector<AssociationRef> unfinished;
  const bool at_work = CountThreadsAtWork() != 0;
  if (counters_.messages_read == 0 || (HasProgramRested(settings_.rest_for) && !at_work)) return {};
  for (const auto& [id, association] : associations_) {
    const bool streams = !overtime_ || association->has_streamed;
    if (association->late_parts != 0 && (streams || at_work)) unfinished.push_back(association);
  }
  return unfinished;
}

// An overtime lets the program go on to its other peers if one was stuck, and shows to which it is still writing.
void Stack::OnTimeUp() {
  if (overtime_) {
    for (const AssociationRef& each : FindUnfinished()) CutOff(*each, "may lack the end of an answer");
  } else if ((sender_has_waited_ && counters_.messages_read != 0) || !FindUnfinished().empty()) {
    overtime_ = now_;
    for (const auto& [id, association] : associations_) association->late_parts = 0;
    phase_deadline_ = now_ + settings_.finish_within / 2;
    return;
  }
  BeginSettling(/*cut_short=*/true);
}

// While we were not running, the program may not have been either. That is neither its silence nor its time to finish.
void Stack::DiscountOwnPause() {
  const Instant idle = now_ - OwnWork();
  const Duration excess = idle - std::exchange(idle_, idle) - std::max<Duration>(settings_.rest_for / 2, 10ms);
  const Duration pause = std::clamp<Duration>(excess, 0s, kForOwnPauses - discounted_);
  discounted_ += pause;
  patience_ends_ += pause;
  phase_deadline_ += pause;
  last_activity_ = std::min(now_, last_activity_ + pause);
}

// A backlog is not withheld at once: a program that has polled it may be about to block in a receive. But a send that
// waits for a slow peer needs the reserve, which a backlog would use up. Writes behind have that for their last commit.
// A relay goes on beside a slow peer, since it still needs its answers, and its backlog is taken back.
Instant Stack::StepDraining() {
  const bool sender_waits = !settings_.write_behind && !backed_up_.empty();
  const Unanswered& unanswered = uplink_->unanswered();
  passes_answers_ |= unanswered.has_requests();
  if (!commons_.paused && passes_answers_) PassAnswers();
  sender_has_waited_ |= commons_.paused && sender_waits;  // A slow peer may have room just when the time is up.
  if (overtime_) CutOffCongested();
  if (!commons_.paused && (sender_waits || now_ >= patience_ends_)) {
    if (now_ >= patience_ends_ || !unanswered.has_requests()) Pause();
    if (!settings_.write_behind) uplink_->client().OpenReserve();
    last_activity_ = now_;
  } else if (!sender_waits && !unanswered.has_any() && HasProgramRested(settings_.rest_for) &&
             CountThreadsAtWork() == 0) {
    BeginSettling(/*cut_short=*/false);
  } else if (now_ >= phase_deadline_) {
    OnTimeUp();
  }
  return now_ + 1ms;
}

Instant Stack::StepSettling() {
  const bool patient = now_ < patience_ends_;
  if (!patient) uplink_->AbortFull();
  const auto has_writes = [](const auto& entry) { return !entry.second->dues.writes.empty(); };
  if (now_ >= phase_deadline_ || (uplink_->is_settled(will_) && std::ranges::none_of(connecting_, has_writes))) Leave();
  return now_ + 1ms;
}

Instant Stack::StepPhase() {
  switch (phase_) {
    case Phase::kReplaying:
      // A relay must have all its links before it is given data for them, or it drops that data. So data waits for
      // every replay that has begun, until that is done or has failed. But a program that has been offered all its
      // links may serve one before it accepts the next. That time starts again with each step of a replay.
      if (caught_up_ &&
          std::ranges::all_of(awaited_, [](auto* each) { return each->state == Association::State::kArriving; })) {
        phase_deadline_ = std::min(phase_deadline_, now_ + settings_.claim_within / 2);
      }
      if (awaited_.empty()) {
        phase_deadline_ = std::min(phase_deadline_, now_ + kLongestAfterReplays);
        if (!has_replayed_ || HasProgramRested(kSilenceAfterReplays)) phase_deadline_ = now_;
      }
      if (now_ < phase_deadline_) return awaited_.empty() ? now_ + 1ms : phase_deadline_;
      BeginServing();
      return kNever;
    case Phase::kDraining:
      return StepDraining();
    case Phase::kSettling:
      return StepSettling();
    case Phase::kLeft:
      if (now_ < phase_deadline_) return phase_deadline_;
      BreakDisowned();
      return kNever;
    default:
      return kNever;
  }
}

void Stack::BeginServing() {
  if (!awaited_.empty()) Log("{} inherited associations are not ready yet. Data flows on the others.", awaited_.size());
  awaited_.clear();
  if (claims_) {
    Log("Data has waited {} ms for the program, from the first association that it took up until it asked for the "
        "last.",
        (claims_->second - claims_->first) / 1ms);
  }
  phase_ = Phase::kServing;
  quiet_ends_ = now_ + kAnnouncementsFollowWithin;
  std::map<client::Association, AssociationRef> oldest_first(associations_.begin(), associations_.end());
  for (const auto& [id, association] : oldest_first) Pump(*association);
}

void Stack::EndQuiet() {
  quiet_ends_ = kNever;
  for (const auto& [id, association] : associations_) {
    if (association->replay && association->replay->done()) EndQuiet(*association);
  }
}

void Stack::EndQuiet(Association& association) {
  association.replay->EndQuiet();
  if (!association.socket || !association.is_up() || association.is_ending() || phase_ >= Phase::kSettling) return;
  for (Letter& letter : association.replay->TakeNews()) {
    const sctp_sndrcvinfo info{.sinfo_stream = letter.stream, .sinfo_ppid = htonl(letter.payload_protocol)};
    OnWrite(*association.socket, association, {info, std::move(letter.payload)});
  }
}

bool Stack::IsOnLastCopies() const {
  if (phase_ >= Phase::kDraining) return false;
  const auto keeps_one = [](const auto& entry) { return entry.second->lost && entry.second->has_messages(); };
  const auto is_one = [](const Record& record) { return record.is_message() && record.association->lost; };
  const auto holds_one = [&](const auto& socket) {
    return socket && std::ranges::any_of(socket->pipe.records(), is_one);
  };
  return now_ < last_copy_read_ + settings_.finish_within || std::ranges::any_of(associations_, keeps_one) ||
         std::ranges::any_of(sockets_, holds_one);
}

void Stack::HandOver() {
  now_ = Now();
  if (phase_ >= Phase::kDraining) return;
  if (!is_owner()) return Leave();
  Log("Handing over, once the program has finished what it has read.");
  phase_ = Phase::kDraining;
  idle_ = now_ - OwnWork();
  patience_ends_ = now_ + settings_.finish_within / 2;
  phase_deadline_ = now_ + settings_.finish_within + settings_.rest_for;
}

void Stack::OnProgramEnded() {
  now_ = Now();
  if (phase_ >= Phase::kSettling) return;
  if (!is_owner()) return Leave();
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (socket && settings_.close_on_exit) Close(*socket);
  }
  BeginSettling(/*cut_short=*/true);
}

void Stack::BeginSettling(bool cut_short) {
  Pause();
  commons_.muted = true;
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (socket) Drain(*socket);
  }
  OrderAll();
  uplink_->client().OpenReserve();
  uplink_->Retry();
  will_.settled = true;
  will_.last_reads = cut_short ? std::max(CountLastReads(), CountThreadsAtWork()) : 0;
  patience_ends_ = now_ + kLongestForSlowPeers;
  phase_ = Phase::kSettling;
  phase_deadline_ = now_ + kLongestSettling;
}

void Stack::Leave() {
  const auto is_handed_over = [](const Record& record) { return record.is_message() && !record.association->lost; };
  for (const auto& [id, association] : associations_) {
    if (!association->lost) counters_.unread_handed_over += association->count_messages();
  }
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (socket) counters_.unread_handed_over += std::ranges::count_if(socket->pipe.records(), is_handed_over);
  }
  const bool was_owner = is_owner();
  phase_ = Phase::kLeft;
  Disown(was_owner ? Backlog::kWithheld : Backlog::kCutShort);
  uplink_.reset();
  phase_deadline_ = now_ + kForGoodbyes;
}

// Stops what a predecessor had listened on, if this program has had its time and does not.
void Stack::UpdatePorts() {
  if (now_ < stale_ports_end_ || phase_ >= Phase::kDraining) return;
  stale_ports_end_ = kNever;
  for (const uint16_t port : std::vector(will_.ports)) ReleasePort(port);
}

void Stack::ReleasePort(uint16_t port) {
  const auto [first, last] = by_port_.equal_range(port);
  const auto listens = [](const auto& entry) { return entry.second->state == Socket::State::kListening; };
  if (!is_owner() || std::any_of(first, last, listens)) return;
  if (uplink_->client().StopListening(port)) std::erase(will_.ports, port);
}

}  // namespace hitless::exec
