#include "sidecar/replays.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

constexpr Duration kQuickestReply = 1ms, kSlowestReply = 20ms;
// Replies that are slow may add up, and a look at thousands of threads is slow too. The rest are then the quickest.
constexpr Duration kForSlowReplies = 250ms;
constexpr Duration kAnnouncementsFollowWithin = 100ms;

}  // namespace

void Replays::OnResumed() {
  context_.resets.OnResumed();
  joiners_.clear();
  claims_.reset();
  held_for_ = 0s;
  registration_order_ = {};
}

void Replays::OnInherited(const AssociationRef& association) {
  registration_order_.Add(*association, association->transcript);
  for (const Seniority& each : association->transcript.seniorities()) context_.uplink->CountMomentsFrom(each.moment);
}

// What passes between a call and its claim is our wait, and not the program's.
void Replays::NoteClaimed(const Socket& socket) {
  if (context_.associations.awaited.empty()) return;
  if (!claims_) claims_ = {context_.now, context_.now};
  claims_->second = std::max(claims_->second, socket.asked_at);
}

bool Replays::IsEndNews(const Association& association) {
  const auto activates = [](const exec::Step& step) {
    return step.asker == Party::kPeer && step.effect == Move::Effect::kSet;
  };
  return association.transcript.protocol() == Protocol::kM3ua && association.up.context == 0 &&
         std::ranges::any_of(association.transcript.steps(), activates);
}

// An open request, such as a Disconnect-Peer, must not overtake the earlier messages that are given again. Those wait
// ahead of all others. Returns the TSN of the first.
uint64_t Replays::QueueOpenRequests(Association& association) {
  const auto given_again = [](const client::Event& event) {
    return event.sequence == 0 && !IsAnswer(event) ? event.As<client::Message>() : nullptr;
  };
  std::deque<client::Event>& waiting = association.waiting;
  const auto first = std::ranges::find_if(waiting, given_again);
  if (first == waiting.end()) return UINT64_MAX;
  const client::MessageName first_name = given_again(*first)->name;
  for (auto& [tsn, letter] : association.transcript.OpenRequests()) {
    if (tsn <= first_name.tsn) continue;
    const auto is_earlier = [&, tsn = tsn](const client::Event& each) {
      return given_again(each) && given_again(each)->name.tsn < tsn;
    };
    client::Message message{association.up.association, std::move(letter.payload), letter.stream,
                            letter.payload_protocol,    /*unordered=*/false,       first_name};
    message.name.tsn = tsn;
    waiting.insert(std::find_if(waiting.rbegin(), waiting.rend(), is_earlier).base(), {std::move(message)});
    association.queued_requests.insert(tsn);
  }
  return first_name.tsn;
}

bool Replays::GivesQueued(Association& association, client::Event& event) {
  auto* const message = std::get_if<client::Message>(&event.what);
  if (event.sequence != 0 || !message || IsAnswer(event) || association.queued_requests.erase(message->name.tsn) == 0)
    return false;
  if (association.socket && !association.failed_replay)
    Give(association, {std::move(message->payload), message->payload_protocol, message->stream});
  return true;
}

void Replays::Begin(Association& association) {
  if (!association.inherited || (association.down && !association.has_messages() && !IsEndNews(association))) return;
  if (association.transcript.overflowed()) return Fail(association, "cannot be given so long an exchange");
  if (!association.transcript.steps().empty()) {
    association.replay.emplace(association.transcript, QueueOpenRequests(association));
    association.deadline = context_.now + context_.settings.claim_within;
    // A radio node that is slow or cut off must not hold up the data of the others.
    if (association.holds_replay() || JoinsTooEarly(association)) context_.associations.awaited.erase(&association);
    if (!association.transcript.opens_session()) return joiners_.push_back(association.shared_from_this());
  }
  Step(association);
}

// A session outlasts the association that has opened it, so one that has joined it must replay the opening from now on.
void Replays::OnDown(const Association& association) {
  if (!IsRan(association.transcript.protocol()) || !association.transcript.opens_session()) return;
  std::map<client::Association, AssociationRef> joiners;
  for (const auto& [id, each] : context_.associations.all) {
    if (each->is_up() && !each->transcript.opens_session()) joiners.emplace(id, each);
  }
  for (const auto& [id, each] : joiners) {
    if (!each->transcript.TakeSessionOf(association.transcript)) continue;
    if (std::ranges::count(joiners_, each) != 0)
      each->replay.emplace(each->transcript,
                           each->queued_requests.empty() ? UINT64_MAX : *each->queued_requests.begin() - 1);
    each->dues.transcript_changed = true;
    if (context_.succession.is_owner()) context_.uplink->Note(*each);
    return;
  }
}

bool Replays::JoinsTooEarly(const Association& association) const {
  return context_.resets.JoinsTooEarly(association.transcript.protocol(), association.transcript.OpenFirstRequest());
}

// An exchange with no opening joins a session that an older association has opened, as in 3GPP TS 38.412, 7.
void Replays::BeginJoiners() {
  if (joiners_.empty()) return;
  const auto opens = [](const Association* each) { return each->up.context == 0 && each->transcript.opens_session(); };
  client::Association oldest_opening = UINT64_MAX;
  for (const Association* const each : context_.associations.awaited) {
    if (opens(each)) oldest_opening = std::min(oldest_opening, each->up.association);
  }
  for (AssociationRef& each : std::exchange(joiners_, {})) {
    if (!each->socket || !each->is_replaying()) continue;
    const auto goes_first = [&](const Association* other) {
      return other != each.get() && other->transcript.opens_session() && !other->is_ending() &&
             (!other->socket || other->is_replaying());
    };
    const bool waits = each->up.association > oldest_opening ||
                       std::ranges::any_of(context_.resets.NodeOf(*each), goes_first) || JoinsTooEarly(*each);
    waits ? joiners_.push_back(std::move(each)) : Step(*each);
  }
}

// A program may take up a link only when it has served the one before.
void Replays::StepJuniors() {
  if (juniors_.empty()) return;
  const bool is_stuck = context_.now >= last_step_ + context_.settings.claim_within / 4 &&
                        context_.sockets.unread.empty() && context_.threads.Look() != Activity::kRunning;
  for (AssociationRef& each : std::exchange(juniors_, {})) {
    if (!each->socket) continue;
    if (!is_stuck && registration_order_.HoldsBack(*each, each->transcript, context_.associations.awaited)) {
      juniors_.push_back(std::move(each));
    } else {
      context_.commits.OnStir();
      GiveDue(*each);
    }
  }
}

void Replays::Resume(Association& association) {
  if (association.socket && association.is_replaying() &&
      std::ranges::count(joiners_, &association, &AssociationRef::get) == 0)
    Step(association);
}

void Replays::GiveDue(Association& association) {
  if (association.holds_replay()) return;
  for (Letter& letter : association.replay ? association.replay->TakeDue() : std::vector<Letter>())
    Give(association, std::move(letter));
}

void Replays::Give(Association& association, Letter letter) {
  Record record = MessageRecord(*association.socket, association, std::move(letter), /*unordered=*/false);
  record.role = Record::Role::kReplayed;
  context_.sockets.Give(*association.socket, std::move(record));
}

void Replays::Step(Association& association) {
  last_step_ = context_.now;
  context_.commits.OnStir();
  if (Replaying* const replaying = context_.succession.As<Replaying>())
    replaying->OnReplayStep(association.replay.has_value());
  if (registration_order_.HoldsBack(association, association.transcript, context_.associations.awaited))
    return juniors_.push_back(association.shared_from_this());
  GiveDue(association);
  if (association.is_replaying()) return;
  context_.counters.replays_done += association.replay ? 1 : 0;
  // While others are still being replayed, its announcements may be about those.
  association.deadline = context_.succession.Is<Replaying>() ? kNever : context_.now + kAnnouncementsFollowWithin;
  context_.associations.awaited.erase(&association);
  context_.inflow.Pump(association);
}

bool Replays::Swallow(Association& association, Write& write) {
  if (!association.replay) return false;
  association.transcript.standing().Restate(write.payload);
  const bool was_replaying = association.is_replaying();
  const Replay::Treatment treatment =
      association.replay->OnWritten(write.payload, ntohl(write.info.sinfo_ppid), write.info.sinfo_stream);
  if (treatment == Replay::Treatment::kPass) return false;
  ++context_.counters.answers_withheld;
  const bool keeps_state = context_.settings.on_succession == OnSuccession::kKeep;
  if (association.transcript.OnWithheld(write.payload, keeps_state) && context_.succession.is_owner()) {
    association.dues.transcript_changed = true;
    context_.uplink->Note(association);
  }
  if (treatment == Replay::Treatment::kFailed) {
    Fail(association, "has rejected what its predecessor accepted, or asks for something else");
  } else if (treatment == Replay::Treatment::kChanged && !keeps_state) {
    context_.resets.Close(association, "was told of other identities or areas than this program serves");
  } else if (was_replaying) {
    SendNews(association);
    if (context_.sockets.held.empty()) held_since_ = Now();
    context_.sockets.held.insert(association.socket);
    Step(association);
  } else {
    GiveDue(association);
  }
  return true;
}

// No peer replies in the instant in which `send` returns, and programs have races that rely on that.
Instant Replays::ReleaseHeld() {
  if (context_.sockets.held.empty()) return kNever;
  const Duration age = context_.now - held_since_;
  const bool patient = age < kSlowestReply && held_for_ < kForSlowReplies;
  if (age < kQuickestReply || (patient && context_.threads.Look() == Activity::kRunning))
    return context_.now + kQuickestReply;
  held_for_ += Now() - held_since_;
  for (Socket* const socket : std::exchange(context_.sockets.held, {})) context_.sockets.QueueForFeeding(*socket);
  return kNever;
}

// The peer will open a new association, and begin again. Its messages so far are set aside.
void Replays::Fail(Association& association, std::string_view why) {
  ++context_.counters.replays_failed;
  if (!association.down) Log("The program {}. Aborting the association with {}.", why, association.Describe());
  GiveUp(association, Ending::kAbort);
}

void Replays::GiveUp(Association& association, Ending ending) {
  association.replay.reset();
  association.failed_replay = true;
  association.deadline = kNever;
  context_.associations.awaited.erase(&association);
  if (association.down) return context_.inflow.Pump(association);
  association.dues.ending = std::max(association.dues.ending, ending);
  context_.uplink->Note(association);
}

// A replay is not late while the program is working through the others, or may be waiting in a connect.
void Replays::OnDeadline(Association& association) {
  if (association.is_replaying() && JoinsTooEarly(association)) return;
  if (association.is_replaying() &&
      std::ranges::any_of(context_.resets.NodeOf(association), &Association::holds_replay))
    return;
  if (association.is_replaying() &&
      (!context_.ownership.is_caught_up() || context_.now < last_step_ + context_.settings.claim_within))
    return;
  association.deadline = kNever;
  if (association.is_replaying()) return Fail(association, "has not played its part in time");
  if (association.replay) EndQuiet(association);
}

Instant Replays::Turn() {
  BeginJoiners();
  StepJuniors();
  const Instant release_due = ReleaseHeld();
  Replaying* const replaying = context_.succession.As<Replaying>();
  if (!replaying) return release_due;
  const auto is_offered = [](const Association* each) { return each->state == Association::State::kArriving; };
  const Replaying::Facts facts{.is_caught_up = context_.ownership.is_caught_up(),
                               .awaited = context_.associations.awaited.size(),
                               .are_all_offered = std::ranges::all_of(context_.associations.awaited, is_offered),
                               .last_stir = context_.commits.last_stir(),
                               .has_input = !context_.sockets.unread.empty() || !context_.sockets.held.empty()};
  const Replaying::Decision decision = replaying->Step(context_.now, facts, context_.threads);
  if (decision.serves) BeginServing();
  return decision.serves ? release_due : std::min(release_due, decision.due);
}

void Replays::Tick() {
  if (context_.now >= quiet_ends_) EndQuiet();
}

void Replays::BeginServing() {
  if (!context_.associations.awaited.empty())
    Log("{} inherited associations are not ready yet. Data flows on the others.", context_.associations.awaited.size());
  context_.associations.awaited.clear();
  if (claims_) {
    Log("Data has waited {} ms for the program, from the first association that it took up until it asked for the "
        "last.",
        (claims_->second - claims_->first) / 1ms);
  }
  context_.succession.Enter(Serving{});
  quiet_ends_ = context_.now + kAnnouncementsFollowWithin;
  for (const AssociationRef& association : context_.associations.OldestFirst())
    context_.inflow.PumpInParts(*association);
}

// The program may announce a change of state to any of its peers.
void Replays::BeforeDelivery(const Association& association, const client::Event& event) {
  if (quiet_ends_ == kNever) return;
  const auto* const message = event.As<client::Message>();
  if (!message) return event.As<client::Down>() ? EndQuiet() : void();
  const Protocol protocol =
      association.ProtocolOf(context_.settings.replay, message->payload, message->payload_protocol);
  const Move::Kind kind = Classify(protocol, message->payload).kind;
  if (kind == Move::Kind::kRequest || kind == Move::Kind::kAcceptance) EndQuiet();
}

void Replays::EndQuiet() {
  quiet_ends_ = kNever;
  for (const auto& [id, association] : context_.associations.all) {
    if (association->replay && association->replay->done()) EndQuiet(*association);
  }
}

void Replays::EndQuiet(Association& association) {
  association.replay->EndQuiet();
  SendNews(association);
}

void Replays::SendNews(Association& association) {
  if (!association.socket || !association.is_up() || association.is_ending() || context_.succession.is_over()) return;
  for (Letter& letter : association.replay->TakeNews()) context_.outflow.SendOwn(association, std::move(letter));
}

}  // namespace hitless::exec
