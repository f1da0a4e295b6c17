#include "sidecar/resets.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

constexpr Duration kLookForEndOfReset = 50ms;  // of an association, which its node then no longer waits for

// A node that has ended an association itself has done with the predecessor's sends on it.
bool LeavesUnread(const Association* association) {
  if (!association->is_ending() || !association->reset->is_open()) return false;
  const bool is_ended_by_us = !association->down || association->transcript.parting().ending != Ending::kNone;
  return is_ended_by_us || association->reset->is_unacknowledged();
}

}  // namespace

// A Reset ends the UE connections, and a replay has the opening. Neither makes up for another message, such as a
// warning. The checkpoint binds the successor to that Reset, whatever its own options.
bool Resets::Settles(Association& association, Protocol protocol, ByteView message, bool is_transcribed) const {
  if (!IsRan(protocol) || !IsRan(association.transcript.protocol())) return false;
  if (context_.settings.on_succession == OnSuccession::kKeep) return false;
  if (UeConnectionOf(protocol, message).role == UeConnection::Role::kNone) return is_transcribed;
  association.dues.transcript_changed |= association.transcript.CountOnReset();
  return true;
}

void Resets::OnResumed() {
  nodes_ = {};
  inherited_.clear();
  latecomers_.clear();
  awaited_.clear();
}

bool Resets::Inherit(Association& association) {
  const Transcript& transcript = association.transcript;
  OnSuccession policy = context_.settings.on_succession;
  if (policy == OnSuccession::kKeep) {
    if (!transcript.counts_on_reset()) return true;
    context_.complaints.Add(
        "The predecessor ran without --on-succession keep, and may not have finished its messages about UEs. So its "
        "radio nodes are reset once more.");
    policy = OnSuccession::kReset;
  }
  const Protocol protocol = transcript.protocol();
  if (IsRan(protocol) && (transcript.HasSession() || transcript.overflowed())) {
    association.reset.emplace(protocol, transcript);
    inherited_.push_back(association.shared_from_this());
    nodes_.Enter(association, association.up.association, transcript);
    awaited_.emplace(&association, Awaited{.due = due_ = kLongAgo});
  }
  association.is_unidentified = protocol == Protocol::kNone;
  if (policy == OnSuccession::kReset && (protocol != Protocol::kUnreplayable || context_.settings.replay)) return true;
  if (!association.is_ending()) ++context_.counters.associations_closed;
  context_.complaints.Add(
      "Inherited associations are shut down, so that their peers begin again. If the program keeps its state through "
      "a restart, give it --on-succession keep.");
  association.is_unidentified = false;
  return false;
}

void Resets::Begin(Association& association) {
  if (association.reset) Wake(association);
}

void Resets::Wake(Association& association) {
  if (const auto found = awaited_.find(&association); found != awaited_.end()) found->second.due = due_ = kLongAgo;
}

void Resets::SendDue(Association& association) {
  if (!association.socket || association.is_ending() || context_.succession.is_over()) return;
  if (!association.reset->has_due()) return;
  for (Letter& letter : association.reset->TakeDue()) {
    letter.stream = std::min<uint16_t>(letter.stream, association.up.outbound_streams - 1);
    context_.counters.resets_sent += letter.payload == ResetOfAll(association.transcript.protocol()) ? 1 : 0;
    context_.outflow.SendOwn(association, std::move(letter));
  }
  if (const auto found = awaited_.find(&association); found != awaited_.end())
    found->second.sent_at = context_.commits.Hasten();
}

void Resets::OnArrival(Association& association, const client::Message& message) {
  if (std::exchange(association.is_unidentified, false)) Identify(association, message);
  if (!IsRan(association.transcript.protocol())) return;
  association.dues.transcript_changed |= association.transcript.OnArrival(message.payload, message.name.tsn);
  if (!association.reset) return;
  association.reset->OnArrival(message.payload, message.name.tsn);
  if (association.reset->failure() && !association.is_ending()) return Close(association, association.reset->failure());
  if (!association.reset->is_awaited()) return;
  // A backlog that follows the acknowledgement in the same turn must not be taken for one that is in its way.
  if (association.reset->TakeChanged()) Advance(association);
  Wake(association);
}

// No opening is on record: the predecessor has read nothing, or its sidecar did not know the protocol.
void Resets::Identify(Association& association, const client::Message& message) {
  if (association.transcript.protocol() != Protocol::kNone) return;
  const Protocol protocol = association.ProtocolOf(context_.settings.replay, message.payload, message.payload_protocol);
  const bool lacks_opening = IsRan(protocol) && StatedSizeOfRan(message.payload) == message.payload.size() &&
                             Classify(protocol, message.payload).kind != Move::Kind::kRequest;
  if (!lacks_opening && protocol != Protocol::kUnreplayable) return;
  if (lacks_opening) association.reset.emplace(protocol, association.transcript);
  Close(association, "has had an opening exchange that cannot be replayed");
}

bool Resets::JoinsTooEarly(Protocol protocol, ByteView message) const {
  return std::ranges::any_of(nodes_.JoinedBy(protocol, message), [](const Association* each) {
    return !each->is_ending() && (each->reset->is_awaited() || each->is_replaying());
  });
}

bool Resets::Admits(Association& association) {
  if (inherited_.empty() && !association.reset) return true;
  const auto* const message = association.waiting.front().As<client::Message>();
  if (message && association.transcript.steps().empty() && !association.is_ending()) {
    const Protocol protocol =
        association.ProtocolOf(context_.settings.replay, message->payload, message->payload_protocol);
    if (JoinsTooEarly(protocol, message->payload)) {
      latecomers_.insert(association.shared_from_this());
      return false;
    }
  }
  if (!association.reset || association.is_ending() || association.waiting.size() > Reset::kMostWaiting) return true;
  return !message || !association.reset->IsUndecided(message->payload, message->name.tsn);
}

bool Resets::Withholds(Association& association, client::Message& message) {
  const Reset::Fate fate = association.reset
                               ? association.reset->Judge(message.payload, message.stream, message.name.tsn)
                               : Reset::Fate::kDelivered;
  if (fate == Reset::Fate::kRefused) {
    Log("{} has been reset, so a message about a UE could now reach another subscriber, and is not fed back.",
        association.Describe());
    context_.aside.Add(association, message, Reason::kUnread);
  } else if (fate == Reset::Fate::kVoid) {
    ++context_.counters.messages_voided;
    context_.receipts.KeepCopy(association, message);
    SendDue(association);
  }
  return fate != Reset::Fate::kDelivered ||
         (association.replay && association.replay->TakeAnswerToNews(message.payload));
}

void Resets::Close(Association& association, std::string_view why) {
  if (!association.is_ending()) {
    ++context_.counters.associations_closed;
    Log("{} {}. Shutting the association down, so that the peer begins again.", association.Describe(), why);
  }
  if (association.state == Association::State::kUnclaimed)
    return context_.lifecycle.Abandon(association, Ending::kShutdown);
  context_.replays.GiveUp(association, Ending::kShutdown);
}

// What a program has written is at the gateway only once its commit is accepted.
std::optional<bool> Resets::IsConfirmed(Association& association, Commits::Mark sent_at) {
  if (!context_.commits.IsAccepted(sent_at) || !association.dues.writes.empty()) return std::nullopt;
  client::Figures figures;
  const client::Status status = context_.gateway()->Inspect(association.up.association, figures, 0s);
  association.has_open_inspection = status == client::Status::kTimedOut;
  return status == client::Status::kOk ? std::optional(figures.queued_bytes == 0) : std::nullopt;
}

// Takes its node through all the rounds that are over.
void Resets::Advance(Association& association) {
  const std::vector<Association*> node = NodeOf(association);
  if (std::ranges::any_of(node, LeavesUnread)) {
    for (Association* const each : node) {
      if (!each->is_ending()) each->reset->OnOpenOneEnded();
    }
    return;
  }
  for (bool has_advanced = true; has_advanced;) {
    std::vector<Reset*> resets;
    for (Association* const each : node) {
      if (!each->is_ending() && each->reset->is_awaited()) resets.push_back(&*each->reset);
    }
    has_advanced = Reset::Advance(resets);
    for (Association* const each : has_advanced ? node : std::vector<Association*>()) Wake(*each);
  }
}

// An acknowledgement may lie behind the backlog, and none is on its way while the pair is stalled.
// Returns whether the association needs a further step.
bool Resets::Step(Association& association, Awaited& awaited) {
  Reset& reset = *association.reset;
  const bool is_held_up = !context_.ownership.is_caught_up() || context_.commits.is_pair_stalled();
  const auto inspect = [&] { return IsConfirmed(association, awaited.sent_at); };
  SendDue(association);
  awaited.due = context_.now + kLookForEndOfReset;
  if (!association.is_ending()) {
    const uint32_t open = association.transcript.open_resets();
    awaited.due = std::min(awaited.due, reset.Step(context_.now, is_held_up, inspect, association.transcript));
    association.dues.transcript_changed |= association.transcript.open_resets() != open;
    if (reset.failure()) Close(association, reset.failure());
  }
  Advance(association);
  if (!association.holds_replay() && std::exchange(awaited.holds_replay, false)) context_.replays.Resume(association);
  MakeRoom(association);
  context_.inflow.PumpInParts(association);
  if (reset.is_awaited() && !association.is_ending()) return true;
  if (awaited.due == kLongAgo) return true;  // It has only just ended.
  context_.counters.resets_ignored += reset.failure() || reset.is_ignored() ? 1 : 0;
  if (reset.is_ignored())
    Log("{} has not acknowledged the Reset. Each of its old UEs is released when it next sends.",
        association.Describe());
  return false;
}

// A node may read nothing until it can send again, and the replay waits for that node.
void Resets::MakeRoom(Association& association) {
  while (association.holds_replay() && association.waiting.size() > Reset::kMostWaiting) {
    const size_t before = association.waiting.size();
    const auto* const message = association.waiting.front().As<client::Message>();
    if (!message || !association.reset->Withholds(message->payload, message->name.tsn)) return;
    context_.inflow.Pump(association, /*at_once=*/true, 1);
    if (association.waiting.size() == before) return;
  }
}

Instant Resets::Turn() {
  for (const AssociationRef& each : std::exchange(latecomers_, {})) context_.inflow.PumpInParts(*each);
  if (awaited_.empty() || !context_.can_commit() || context_.succession.is_over()) return kNever;
  if (context_.now < due_) return due_;
  for (auto each = awaited_.begin(); each != awaited_.end();) {
    auto& [association, awaited] = *each;
    each = awaited.due > context_.now || Step(*association, awaited) ? std::next(each) : awaited_.erase(each);
  }
  due_ = kNever;
  for (const auto& [association, awaited] : awaited_) due_ = std::min(due_, awaited.due);
  return due_ = std::max(due_, context_.now);
}

}  // namespace hitless::exec
