#include "proxy/succession.h"

#include "proxy/routing_news.h"

namespace hitless::proxy {
namespace {

using exec::Contract;
using exec::Party;

// A backend that routes between its peers needs them all, before their data comes.
constexpr Duration kOthersFollowWithin = 1s, kOthersStepWithin = 10ms;
constexpr Duration kAnnouncementsFollowWithin = 100ms;  // as under `hitless exec`
constexpr size_t kLargestReset = 256 * kKiB;

bool IsUpkeep(exec::Protocol protocol, ByteView message) {
  return Contract{}.TermsOfRead(protocol, 0, message, 0).at_rest == Contract::AtRest::kFinished;
}

}  // namespace

void Succession::OnLoaded(bool has_lost_backend) {
  transcript_ = exec::Transcript::Restore(saved_transcript_);
  for (const exec::Seniority& each : transcript_.seniorities()) shared_.moment = std::max(shared_.moment, each.moment);
  SetMoving(has_lost_backend || (replay_ && !replay_->done()));
}

exec::Protocol Succession::ProtocolOf(const client::Message& message) const {
  if (message.payload_protocol == 0 && transcript_.protocol() != exec::Protocol::kNone) return transcript_.protocol();
  const auto [listeners_port, backends_port] = ends_.ports();
  return exec::Recognize(message.payload, message.payload_protocol, listeners_port, backends_port);
}

void Succession::Observe(Party from, const client::Message& message) {
  is_changed_ |= transcript_.Observe(ProtocolOf(message), from, message.payload, message.payload_protocol,
                                     message.stream, ++shared_.moment);
}

// The acknowledgement of a Reset decides on the messages that wait ahead of it.
void Succession::OnArrival(const client::Message& message) {
  is_changed_ |= transcript_.OnArrival(message.payload, message.name.tsn);
  if (!reset_ || reset_->is_done()) return;
  reset_->OnArrival(message.payload, message.name.tsn);
  is_changed_ = true;
}

bool Succession::HoldsBack(const client::Message& message) const {
  if (!reset_ || !reset_->IsUndecided(message.payload)) return false;
  return ends_.has_peer() && ends_.waiting_from_peer().size() <= exec::Reset::kMostWaiting;
}

Succession::Admission Succession::Admit(client::Message& message) {
  if (reset_) {
    is_changed_ |= !reset_->is_done();
    if (!reset_->Admits(message.payload, message.stream, message.name.tsn)) {
      if (reset_->has_due()) ends_.WakeAt(shared_.now);
      const exec::Move::Kind kind = exec::Classify(ProtocolOf(message), message.payload).kind;
      return kind == exec::Move::Kind::kResetAcknowledge ? Admission::kIsOurs : Admission::kVoid;
    }
  }
  if (replay_) {
    replay_->OnArriving(message.payload);
    is_changed_ = true;
  }
  Observe(Party::kPeer, message);
  return Admission::kPasses;
}

bool Succession::OnWritten(client::Message& message, bool is_backend_left) {
  if (hides_restart_) exec::SetWatchdogsOriginState(message.payload, transcript_.origin_state());
  if (replay_) {
    using enum exec::Replay::Treatment;
    is_changed_ = true;
    const exec::Replay::Treatment treatment =
        replay_->OnWritten(message.payload, message.payload_protocol, message.stream);
    const bool keeps_state = shared_.settings.on_move == OnMove::kKeep;
    if (treatment == kFailed) ends_.GiveUp("its new backend has rejected the opening exchange");
    if (treatment == kChanged && !keeps_state)
      ends_.GiveUp("its new backend serves other identities or areas than it was told");
    if (treatment != kPass) return false;
  }
  // A backend that we leave announces the loss of its other peers, which are only moving too. They may be a step ahead.
  return !is_backend_left || !IsRoutingNews(ProtocolOf(message), message.payload);
}

void Succession::OnSendingToPeer(const client::Message& message) {
  if (reset_) SendToPeer(reset_->TakeDue());  // The Reset must go ahead of all that the new backend writes.
  Observe(Party::kProgram, message);
}

void Succession::SendToPeer(std::vector<exec::Letter> letters) {
  is_changed_ |= !letters.empty();
  for (exec::Letter& letter : letters) {
    Observe(Party::kProgram,
            {.payload = letter.payload, .stream = letter.stream, .payload_protocol = letter.payload_protocol});
    ends_.SendOwnToPeer(std::move(letter));
  }
}

// A replay has what concerns only the link, and a Reset ends what concerns a UE.
Succession::Return Succession::JudgeReturned(const client::Message& message) const {
  const exec::Protocol protocol = ProtocolOf(message);
  if (exec::IsRan(protocol) && exec::UeConnectionOf(protocol, message.payload).role != exec::UeConnection::Role::kNone)
    return Return::kAboutUe;
  return IsUpkeep(protocol, message.payload) ? Return::kReplayed : Return::kTraffic;
}

// Both ends begin their link anew, so its upkeep is of no more use.
bool Succession::EndsWithAssociation(const client::Message& message) const {
  return IsUpkeep(ProtocolOf(message), message.payload);
}

void Succession::SetMoving(bool is_moving) {
  if (is_moving && shared_.moving.insert(this).second) shared_.order.Add(*this, transcript_);
  if (!is_moving && shared_.moving.erase(this) != 0 && shared_.moving.empty()) shared_.order = {};
}

const exec::Replay* Succession::begun_replay() const { return replay_ && ends_.has_backend() ? &*replay_ : nullptr; }

const char* Succession::WhyNoMove() const {
  if (shared_.settings.on_move == OnMove::kClose) return "its backend has gone";
  const auto is_backends = [](const exec::Step& step) {
    return step.asker == Party::kProgram && step.effect == exec::Move::Effect::kOpen;
  };
  const bool has_opening = !transcript_.steps().empty() && std::ranges::none_of(transcript_.steps(), is_backends);
  const bool needs_none = shared_.settings.on_move == OnMove::kKeep && transcript_.protocol() == exec::Protocol::kNone;
  if (transcript_.overflowed() || (!has_opening && !needs_none))
    return "its backend has gone, and it has no opening exchange that can be replayed";
  return nullptr;
}

void Succession::BeginMove() {
  SetMoving(true);
  replayed_at_ = released_at_ = reset_sent_at_ = std::nullopt;
  if (transcript_.steps().empty()) return;
  replay_.emplace(transcript_);
  if (!exec::IsRan(transcript_.protocol()) || shared_.settings.on_move == OnMove::kKeep || !transcript_.HasSession())
    return;
  reset_.emplace(transcript_.protocol(), transcript_);
  for (const client::Event& event : ends_.waiting_from_peer()) {
    if (const auto* const message = event.As<client::Message>()) OnArrival(*message);
  }
}

void Succession::OnBackendUp() {
  if (!replay_) SetMoving(false);
}

void Succession::Step() {
  if ((!replay_ && !reset_) || !ends_.has_backend()) return;
  const Instant opened_at = ends_.backend_opened_at();
  const bool is_held_back = shared_.order.HoldsBack(*this, transcript_, shared_.moving) &&
                            !ends_.IsPast(opened_at + shared_.settings.dead_after / 2);
  if (is_held_back) ends_.WakeAt(shared_.now + kOthersStepWithin);
  if (replay_ && replay_->has_due() && !is_held_back && ends_.HasRoomToBackend()) {
    for (exec::Letter& letter : replay_->TakeDue()) ends_.SendOwnToBackend(std::move(letter));
    is_changed_ = true;
  }
  if (replay_ && !released_at_ && (!replay_->done() || replay_->has_due())) {
    if (ends_.IsPast(opened_at + 2 * shared_.settings.dead_after))
      ends_.GiveUp("its new backend has not answered the opening exchange");
    return;
  }
  SetMoving(false);
  const bool has_room = ends_.has_peer() && ends_.HasRoomToPeer();
  if (reset_ && has_room) SendToPeer(reset_->TakeDue());
  if (reset_ && reset_->is_awaited() && !reset_->has_due()) {
    reset_sent_at_ = reset_sent_at_.value_or(shared_.now);
    if (ends_.IsPast(*reset_sent_at_ + exec::Reset::kAcknowledgedWithin)) {
      reset_->TakeForIgnored();
      is_changed_ = true;
    }
  }
  if (reset_ && !reset_->is_done() && EncodedSize(*reset_) > kLargestReset)
    return ends_.GiveUp("it has ignored a Reset, and has too many UEs to be followed");
  if (!replay_) return;

  replayed_at_ = replayed_at_.value_or(shared_.now);
  const bool needs_others = transcript_.protocol() == exec::Protocol::kM3ua || replay_->is_of_relay();
  if (!released_at_ && needs_others && !shared_.moving.empty() && !ends_.IsPast(*replayed_at_ + kOthersFollowWithin))
    return;
  released_at_ = released_at_.value_or(shared_.now);
  // A new Origin-State-Id tells a Diameter peer that the sessions are gone. A relay has none.
  hides_restart_ =
      transcript_.origin_state() != 0 && (shared_.settings.on_move == OnMove::kKeep || replay_->is_of_relay());
  if (!ends_.IsPast(*released_at_ + kAnnouncementsFollowWithin) || !has_room) return;
  replay_->EndQuiet();
  SendToPeer(replay_->TakeNews());
  if (!replay_->is_spent()) return;
  replay_.reset();
  is_changed_ = true;
}

}  // namespace hitless::proxy
