#include "sidecar/resets.h"

#include "sidecar/context.h"

namespace hitless::exec {

// A Reset ends the UE connections, and a replay has the opening. Neither makes up for another message, such as a
// warning.
bool Resets::Settles(const Association& association, Protocol protocol, ByteView message) const {
  if (!IsRan(protocol) || !IsRan(association.transcript.protocol())) return false;
  if (context_.settings.on_succession == OnSuccession::kKeep) return false;
  return UeConnectionOf(protocol, message).role != UeConnection::Role::kNone || !IsOpaqueTraffic(protocol, message);
}

bool Resets::Inherit(Association& association) {
  const OnSuccession policy = context_.settings.on_succession;
  if (policy == OnSuccession::kKeep) return true;
  const Transcript& transcript = association.transcript;
  const Protocol protocol = transcript.protocol();
  if (IsRan(protocol) && (transcript.HasSession() || transcript.overflowed()))
    association.reset.emplace(protocol, transcript);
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
  if (!association.reset || association.is_ending() || !context_.succession.is_owner()) return;
  ++context_.counters.resets_sent;
  SendDue(association);
  awaited_.emplace(association.shared_from_this(), context_.now + Reset::kAcknowledgedWithin);
}

void Resets::SendDue(Association& association) {
  if (!association.socket || association.is_ending() || context_.succession.is_over()) return;
  for (Letter& letter : association.reset->TakeDue()) {
    letter.stream = std::min<uint16_t>(letter.stream, association.up.outbound_streams - 1);
    context_.outflow.SendOwn(association, std::move(letter));
  }
}

void Resets::OnArrival(Association& association, const client::Message& message) {
  if (std::exchange(association.is_unidentified, false)) Identify(association, message);
  if (!IsRan(association.transcript.protocol())) return;
  association.dues.transcript_changed |= association.transcript.OnArrival(message.payload, message.name.tsn);
  if (!association.reset) return;
  const bool held_replay = association.holds_replay();
  association.reset->OnArrival(message.payload, message.name.tsn);
  if (held_replay && !association.holds_replay()) context_.replays.Resume(association);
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

bool Resets::Admits(const Association& association) const {
  if (!association.reset || association.is_ending() || association.waiting.size() > Reset::kMostWaiting) return true;
  const auto* const message = association.waiting.front().As<client::Message>();
  return !message || !association.reset->IsUndecided(message->payload);
}

bool Resets::Withholds(Association& association, client::Message& message) {
  if (!association.reset || association.reset->Admits(message.payload, message.stream, message.name.tsn)) return false;
  SendDue(association);
  if (Classify(association.transcript.protocol(), message.payload).kind == Move::Kind::kResetAcknowledge) return true;
  ++context_.counters.messages_voided;
  context_.receipts.KeepCopy(association, message);
  return true;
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

// An acknowledgement may lie behind the backlog, and none is on its way while the pair is stalled.
void Resets::Tick() {
  const bool is_held_up = !context_.ownership.is_caught_up() || context_.commits.is_pair_stalled();
  for (auto& [association, deadline] : std::exchange(awaited_, {})) {
    if (!association->reset->is_awaited() || !association->socket || association->forgotten) continue;
    if (association->down) {
      context_.replays.Resume(*association);
    } else if (is_held_up || context_.now < deadline) {
      awaited_.emplace(association, is_held_up ? context_.now + Reset::kAcknowledgedWithin : deadline);
    } else {
      OnOverdue(*association);
    }
  }
}

void Resets::OnOverdue(Association& association) {
  ++context_.counters.resets_ignored;
  if (association.reset->is_from_node()) return Close(association, "has not acknowledged the Reset");
  Log("{} has not acknowledged the Reset. Each of its old UEs is released when it next sends.", association.Describe());
  association.reset->TakeForIgnored();
  context_.inflow.Pump(association);
}

}  // namespace hitless::exec
