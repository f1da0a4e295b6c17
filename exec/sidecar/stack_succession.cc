#include "base/codec.h"
#include "sidecar/stack.h"

namespace hitless::exec {
namespace {

// A program must have acted on its replays before it is given data. It has once it has read them, has been silent for
// so long, and has nothing left to run. One that never rests is given data after the longer time.
constexpr Duration kSilenceAfterReplays = 10ms;
constexpr Duration kLongestAfterReplays = 1s;
constexpr Duration kAnnouncementsFollowWithin = 100ms;
// Likewise for a program that is to be stopped, and must have acted on its last messages.
constexpr Duration kSilenceWhenDone = 30ms;
constexpr Duration kLongestDrain = 1s;
constexpr Duration kLongestSettling = 3s;
// A program that has been told to stop may say goodbye to its peers. It is then told that they are gone, so that it
// does not wait for their answers.
constexpr Duration kForGoodbyes = 50ms;

}  // namespace

void Stack::OnResumed(const client::Resumed& resumed) {
  if (phase_ >= Phase::kDraining) return Leave();
  if (is_owner()) OnDeposed(/*by_twin=*/false);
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
  stale_ports_end_ = now_ + settings_.claim_within;
  phase_ = Phase::kReplaying;
  has_replayed_ = false;
  phase_deadline_ = kNever;
  for (const client::Up& up : resumed.associations) OnUp(up, 0, /*inherited=*/true);
  for (const auto& [context, connecting] : std::map(connecting_)) Order(*connecting);
  for (const auto& [port, socket] : by_port_) {
    if (socket->state == Socket::State::kListening) OrderListening(*socket);
  }
  for (const auto& [id, association] : std::map(unclaimed_)) OfferToListener(*association);
}

void Stack::OnDeposed(bool by_twin) {
  if (phase_ >= Phase::kDraining) return Leave();
  if (by_twin) Log("A twin has taken over. This program loses its associations, and waits.");
  phase_ = Phase::kWaiting;
  Disown();
  BreakDisowned();
}

// The associations are no longer ours. What the program has not been given yet is its successor's.
void Stack::Disown() {
  uplink_->WriteOff();
  listening_.clear();
  unclaimed_.clear();
  awaited_.clear();
  for (const auto& [id, association] : std::exchange(associations_, {})) {
    association->forgotten = association->down = true;
    association->waiting.clear();
    association->dues = {};
    disowned_.push_back(association);
  }
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (!socket) continue;
    socket->arrivals.clear();
    socket->pipe.Silence([](const Record& record) { return record.is_message() && record.association->forgotten; });
  }
  Wake([](const Waiter& waiter) { return waiter.what == Waiter::For::kEnd; }, 0);
}

void Stack::BreakDisowned() {
  for (const AssociationRef& association : std::exchange(disowned_, {})) {
    if (association->socket) End(*association, {.reason = client::CloseReason::kGatewayFailed}, 0);
  }
}

// A relay must have all its links before it is given data for them, or it rejects that data. It may take seconds over
// them: freeDiameterd waits for up to 4 s before it connects. But a program may also connect only once it has data, so
// the hold ends while there is still time to claim.
void Stack::NoteClaimed() {
  if (phase_ == Phase::kReplaying) phase_deadline_ = std::min(phase_deadline_, now_ + settings_.claim_within / 2);
}

void Stack::BeginReplay(Association& association) {
  if (association.down || !association.inherited) return;
  if (association.transcript.overflowed()) return FailReplay(association, "cannot be given so long an exchange");
  if (!association.transcript.steps().empty()) {
    association.replay.emplace(association.transcript);
    has_replayed_ = true;
    association.deadline = now_ + settings_.claim_within;
  }
  StepReplay(association);
}

void Stack::StepReplay(Association& association) {
  last_activity_ = now_;
  for (Letter& letter : association.replay ? association.replay->TakeDue() : std::vector<Letter>()) {
    Record record = MessageRecord(*association.socket, association, std::move(letter), /*unordered=*/false);
    record.role = Record::Role::kReplayed;
    Give(*association.socket, std::move(record));
  }
  if (association.is_replaying()) return;
  counters_.replays_done += association.replay ? 1 : 0;
  // While others are still being replayed, its announcements may be about those.
  association.deadline = phase_ == Phase::kReplaying ? kNever : now_ + kAnnouncementsFollowWithin;
  awaited_.erase(&association);
  Pump(association);
}

// Returns whether the write is part of a replay, and so not for the peer.
bool Stack::Replayed(Association& association, const Write& write) {
  if (association.failed_replay) return true;
  if (!association.replay) return false;
  const bool was_replaying = association.is_replaying();
  const Replay::Verdict verdict = association.replay->OnWritten(write.payload);
  if (verdict == Replay::Verdict::kPass) return false;
  ++counters_.answers_withheld;
  if (verdict == Replay::Verdict::kFailed) {
    FailReplay(association, "has rejected what its predecessor accepted");
  } else if (was_replaying) {
    StepReplay(association);
  }
  return true;
}

// The peer will open a new association, and begin again.
void Stack::FailReplay(Association& association, std::string_view why) {
  ++counters_.replays_failed;
  Log("The program {}. Aborting the association with {} port {}.", why, association.peers.front().ToString(),
      association.up.peer_port);
  association.failed_replay = true;
  association.replay.reset();
  association.deadline = kNever;
  awaited_.erase(&association);
  association.dues.ending = Dues::Ending::kAbort;
  uplink_->Note(association);
}

// Silence alone proves nothing on a busy machine, where the program may only be waiting for a core.
bool Stack::HasProgramRested(Duration silence) const {
  return unread_.empty() && now_ >= last_activity_ + silence && !program_.IsBusy();
}

Instant Stack::StepPhase() {
  switch (phase_) {
    case Phase::kReplaying:
      if (awaited_.empty()) {
        phase_deadline_ = std::min(phase_deadline_, now_ + kLongestAfterReplays);
        if (!has_replayed_ || HasProgramRested(kSilenceAfterReplays)) phase_deadline_ = now_;
      }
      if (now_ < phase_deadline_) return awaited_.empty() ? now_ + 1ms : phase_deadline_;
      BeginServing();
      return kNever;
    case Phase::kDraining:
      if (now_ >= phase_deadline_ || HasProgramRested(kSilenceWhenDone)) {
        BeginSettling(/*program_lives=*/true, /*cut_short=*/now_ >= phase_deadline_);
      }
      return now_ + 1ms;
    case Phase::kSettling:
      if (now_ >= phase_deadline_ || uplink_->is_settled(will_)) Leave();
      return now_ + 1ms;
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
  phase_ = Phase::kServing;
  quiet_ends_ = now_ + kAnnouncementsFollowWithin;
  std::map<client::Association, AssociationRef> oldest_first(associations_.begin(), associations_.end());
  for (const auto& [id, association] : oldest_first) Pump(*association);
}

void Stack::HandOver() {
  now_ = Now();
  if (phase_ >= Phase::kDraining) return;
  if (!is_owner()) return Leave();
  phase_ = Phase::kDraining;
  phase_deadline_ = now_ + kLongestDrain;
}

void Stack::OnProgramEnded() {
  now_ = Now();
  if (phase_ >= Phase::kSettling) return;
  if (!is_owner()) return Leave();
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (socket && settings_.close_on_exit) Close(*socket);
  }
  BeginSettling(/*program_lives=*/false, /*cut_short=*/true);
}

void Stack::BeginSettling(bool program_lives, bool cut_short) {
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (socket) Drain(*socket);
  }
  will_.settled = !program_lives || unread_.empty();
  will_.last_reads = cut_short ? last_reads_.Count(now_) : 0;
  phase_ = Phase::kSettling;
  phase_deadline_ = now_ + kLongestSettling;
}

void Stack::Leave() {
  const auto is_message = [](const client::Event& event) { return event.As<client::Message>() != nullptr; };
  for (const auto& [id, association] : associations_) {
    counters_.unread_handed_over += std::ranges::count_if(association->waiting, is_message);
  }
  for (const std::unique_ptr<Socket>& socket : sockets_) {
    if (socket) counters_.unread_handed_over += std::ranges::count_if(socket->pipe.records(), &Record::is_message);
  }
  Disown();
  uplink_.reset();
  phase_ = Phase::kLeft;
  phase_deadline_ = now_ + kForGoodbyes;
  for (const auto& [context, connecting] : std::map(connecting_)) FailConnect(*connecting, ENETDOWN);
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
