#include "proxy/succession.h"

#include "proxy/routing_news.h"

namespace hitless::proxy {
namespace {

using exec::Party;

constexpr Duration kOthersStepWithin = 10ms;
constexpr Duration kAnnouncementsFollowWithin = 100ms;  // as under `hitless exec`
const Bytes kProbeAnswer = ProbeMessage(/*is_answer=*/true);

bool AsksForSignOfLife(exec::Protocol protocol, ByteView message) {
  constexpr uint32_t kBeat = 0x0303;
  if (!exec::IsHeartbeat(protocol, message)) return false;
  return protocol == exec::Protocol::kM3ua ? exec::NumberAt(message, 2, 2) == kBeat : exec::IsWatchdogRequest(message);
}

}  // namespace

Succession::~Succession() {
  shared_.radio_nodes.Remove(*this);
  ForgetNotes();
}

bool Succession::Note(Bytes note, bool is_open) {
  MoveNotes::Entry entry{noted_peer_ = ends_.peer(), move_, std::move(note)};
  if (is_open) return shared_.move_notes.Put(std::move(entry));
  shared_.move_notes.Delete(entry);
  return true;
}

void Succession::StopNotingRequests() {
  notes_requests_ = false;
  is_changed_ = true;
  ForgetNotes();
}

void Succession::ForgetNotes() {
  if (noted_peer_ != 0) shared_.move_notes.Forget(std::exchange(noted_peer_, 0));
}

void Succession::OnLoaded(bool has_lost_backend) {
  transcript_ = exec::Transcript::Restore(saved_transcript_);
  for (const exec::Seniority& each : transcript_.seniorities()) shared_.moment = std::max(shared_.moment, each.moment);
  if (hides_restart_) transcript_.AssumeRestated();
  if (reset_) reset_->progress() = saved_progress_;
  if (notes_requests_) own_requests_.emplace(/*keeps_state=*/shared_.settings.on_move == OnMove::kKeep);
  if (notes_requests_ || (reset_ && reset_->is_ignored())) {
    for (Bytes& note : shared_.move_notes.Claim(noted_peer_ = ends_.peer(), move_))
      notes_requests_ ? own_requests_->Load(note) : reset_->LoadUe(std::move(note));
  }
  shared_.radio_nodes.Enter(*this, ends_.peer(), transcript_);
  SetMoving(has_lost_backend || (replay_ && !replay_->done()));
}

exec::Protocol Succession::ProtocolOf(const client::Message& message) const {
  const auto [listeners_port, backends_port] = ends_.ports();
  return exec::Recognize(message.payload, message.payload_protocol, listeners_port, backends_port,
                         transcript_.protocol());
}

bool Succession::TakeChanged() {
  if (reset_) is_changed_ |= reset_->TakeChanged();
  return std::exchange(is_changed_, false);
}

void Succession::PrepareToSave() {
  saved_transcript_ = transcript_.Save();
  hides_restart_ = transcript_.standing().restates();
  if (reset_) saved_progress_ = reset_->progress();
}

void Succession::Observe(Party from, const client::Message& message) {
  const exec::Transcript::Observation observation = transcript_.Observe(
      ProtocolOf(message), from, message.payload, message.payload_protocol, message.stream, ++shared_.moment);
  if (!observation.has_changed) return;
  if (from == Party::kPeer) transcript_.NoteTsn(message.payload, message.name.tsn);
  is_changed_ = true;
  shared_.radio_nodes.Enter(*this, ends_.peer(), transcript_);
}

// The acknowledgement of a Reset decides on the messages that wait ahead of it.
void Succession::OnArrival(const client::Message& message) {
  is_silent_ = false;
  is_changed_ |= transcript_.OnArrival(message.payload, message.name.tsn);
  if (!reset_) return;
  reset_->OnArrival(message.payload, message.name.tsn);
  if (reset_->is_awaited() && reset_->TakeChanged()) {
    is_changed_ = true;
    AdvanceResets();
  }
}

// A node may read nothing until it can send again, and the replay waits for that node.
bool Succession::IsInTheWay(const client::Message& message) const {
  return reset_ && ends_.waiting_from_peer().size() > exec::Reset::kMostWaiting &&
         reset_->Withholds(message.payload, message.name.tsn);
}

// Whether the message would have this association join a radio node that is being moved or reset.
bool Succession::JoinsTooEarly(exec::Protocol protocol, ByteView message) const {
  const auto is_unsettled = [](const Succession* each) {
    return each->ends_.keeps_peer() && (each->is_moving() || (each->reset_ && each->reset_->is_awaited()));
  };
  if (!ends_.keeps_peer() || std::ranges::none_of(shared_.radio_nodes.JoinedBy(protocol, message), is_unsettled))
    return false;
  ends_.WakeAt(shared_.now + kOthersStepWithin);
  return true;
}

bool Succession::HoldsBack(const client::Message& message) const {
  if (transcript_.steps().empty() && JoinsTooEarly(ProtocolOf(message), message.payload)) return true;
  // A new ASP could be granted a routing context that one which is being moved has yet to claim again.
  if (!shared_.moving.empty() && transcript_.steps().empty() && ProtocolOf(message) == exec::Protocol::kM3ua)
    return !ends_.IsPast(shared_.progressed_at + 2 * shared_.settings.dead_after);
  if (!reset_ || !reset_->IsUndecided(message.payload, message.name.tsn)) return false;
  return ends_.has_peer() && ends_.waiting_from_peer().size() <= exec::Reset::kMostWaiting;
}

// A replay may have to outlast much traffic, for an answer that never comes.
bool Succession::MayChangeReplay(const client::Message& message) const {
  return replay_->watches_traffic() ||
         exec::Classify(ProtocolOf(message), message.payload).kind != exec::Move::Kind::kOther;
}

Succession::Admission Succession::Admit(client::Message& message) {
  if (reset_) {
    using enum exec::Reset::Fate;
    const exec::Reset::Fate fate = reset_->Judge(message.payload, message.stream, message.name.tsn);
    if (reset_->has_due()) ends_.WakeAt(shared_.now);
    // A connection for which there is no room is released after a takeover.
    if (auto change = reset_->TakeUeChange()) Note(std::move(change->nodes_id), change->is_open);
    if (fate != kDelivered) return fate == kOurs ? Admission::kIsOurs : Admission::kVoid;
  }
  if (own_requests_) {
    const exec::OwnRequests::Match match = own_requests_->OnArriving(message.payload, message.name.tsn);
    if (match.is_anothers) return Admission::kVoid;
    if (match.request && notes_requests_) Note(match.request->Save(), /*is_open=*/false);
  }
  if (replay_) {
    is_changed_ |= MayChangeReplay(message);
    if (replay_->TakeAnswerToNews(message.payload)) return Admission::kIsOurs;
    replay_->OnArriving(message.payload);
  }
  Observe(Party::kPeer, message);
  return Admission::kPasses;
}

bool Succession::OnWritten(client::Message& message, bool is_backend_left) {
  if (message.payload == kProbeAnswer) {
    EndProbe();
    return false;
  }
  transcript_.standing().Restate(message.payload);
  if (replay_) {
    using enum exec::Replay::Treatment;
    is_changed_ |= MayChangeReplay(message);
    const exec::Replay::Treatment treatment =
        replay_->OnWritten(message.payload, message.payload_protocol, message.stream);
    const bool keeps_state = shared_.settings.on_move == OnMove::kKeep;
    if (treatment == kFailed && !is_backend_left) OnRejected();
    if (treatment == kChanged && !keeps_state)
      ends_.GiveUp("its new backend serves other identities or areas than it was told");
    if (treatment != kPass) {
      swallowed_at_ = shared_.now;
      watchdogs_ += exec::IsWatchdogRequest(message.payload) ? 1 : 0;
      transcript_.OnWithheld(message.payload, keeps_state);
      if (ends_.keeps_peer() && exec::IsRan(transcript_.protocol())) SendToPeer(replay_->TakeNews());
      return false;
    }
  }
  if (!audited_.empty() && IsNeedlessAnswer(message)) return false;
  return !is_backend_left || !IsRoutingNews(ProtocolOf(message), message.payload) || !Defer(message);
}

// A backend that was only cut off takes our dial for a restart of the former leg, and may still have that session.
void Succession::OnRejected() {
  if (std::exchange(was_rejected_, true)) return ends_.GiveUp("its new backend has rejected the opening exchange");
  ends_.MoveAgain();
}

// A backend that we leave announces the loss of its other peers, which are only moving too. Such news cannot be told
// from true news, so the next backend is asked about the same destinations. It announces the state of an AS by itself.
bool Succession::Defer(const client::Message& news) {
  constexpr size_t kMostBytesOfAudits = 64 * kKiB;
  const std::optional<Bytes> audit = AuditOf(news.payload);
  if (!audit) return true;
  const exec::Letter letter{*audit, news.payload_protocol};
  if (std::ranges::count(audits_, letter) != 0) return true;
  if (EncodedSize(audits_, letter) > kMostBytesOfAudits) return false;
  audits_.push_back(letter);
  is_changed_ = true;
  return true;
}

// The peer has not asked, so it need not hear that a destination is within reach, unless it has doubts.
bool Succession::IsNeedlessAnswer(const client::Message& message) {
  if (!IsRoutingNews(exec::Protocol::kM3ua, message.payload)) return false;
  const exec::Move move = exec::Classify(exec::Protocol::kM3ua, message.payload);
  const auto is_audited = [&](uint32_t destination) { return audited_.contains(destination); };
  const bool is_answer = !move.keys.empty() && std::ranges::all_of(move.keys, is_audited);
  for (const uint32_t destination : move.keys) {
    if (const auto found = audited_.find(destination); found != audited_.end()) audited_.erase(found);
  }
  return is_answer && move.reassures && !transcript_.leaves_doubts();
}

// A Diameter node discards traffic until its watchdogs are answered. It sends each at once upon the last answer.
bool Succession::AwaitsWatchdog() {
  constexpr uint8_t kMostWatchdogs = 3;
  constexpr Duration kFollowsAtOnce = 20ms, kFollowsItsAnswer = 100ms;
  if (transcript_.protocol() != exec::Protocol::kDiameter) return false;
  if (watchdogs_ > kMostWatchdogs) return false;
  const bool is_amid = watchdogs_ != 0 && watchdogs_ < kMostWatchdogs;
  return !ends_.IsPast(swallowed_at_ + (is_amid ? kFollowsItsAnswer : kFollowsAtOnce));
}

void Succession::OnSendingToPeer(const client::Message& message) {
  const auto request = own_requests_ ? own_requests_->OnWritten(message.payload) : std::nullopt;
  if (request && notes_requests_ && !Note(request->Save(), /*is_open=*/true)) StopNotingRequests();
  is_silent_ = is_silent_ || AsksForSignOfLife(ProtocolOf(message), message.payload);
  Observe(Party::kProgram, message);
}

void Succession::SendToPeer(std::vector<exec::Letter> letters) {
  if (letters.empty()) return;
  is_changed_ = true;
  last_sends_in_.reset();
  for (exec::Letter& letter : letters) {
    Observe(Party::kProgram,
            {.payload = letter.payload, .stream = letter.stream, .payload_protocol = letter.payload_protocol});
    ends_.SendOwnToPeer(std::move(letter));
  }
}

// An answer is for the backend that has asked, unless the backends share their state.
Succession::Return Succession::JudgeReturned(const client::Message& message) const {
  const exec::Protocol protocol = ProtocolOf(message);
  if (exec::IsRan(protocol) && exec::UeConnectionOf(protocol, message.payload).role != exec::UeConnection::Role::kNone)
    return Return::kOfFormerBackend;
  if (IsTranscribed(message)) return Return::kReplayed;
  if (exec::ErrandOf(protocol, message.payload) != exec::Errand::kAnswer) return Return::kTraffic;
  const bool is_of_use = shared_.settings.on_move == OnMove::kKeep && !exec::IsHeartbeat(protocol, message.payload);
  return is_of_use ? Return::kTraffic : Return::kOfFormerBackend;
}

// A session ends with its association, and a peer that begins another is told anew how things stand.
bool Succession::EndsWithAssociation(const client::Message& message, bool is_for_peer) const {
  using enum exec::Move::Kind;
  const exec::Protocol protocol = ProtocolOf(message);
  const exec::Move move = exec::Classify(protocol, message.payload);
  if (move.kind == kAnnouncement || move.kind == kDoubt) return is_for_peer;
  return move.kind == kRequest || move.kind == kAcceptance || exec::IsHeartbeat(protocol, message.payload);
}

void Succession::SetMoving(bool is_moving) {
  is_moving_ = is_moving;
  if (!is_moving) {
    if (shared_.moving.erase(this) != 0 && shared_.moving.empty()) shared_.order = {};
  } else if (transcript_.HasSession() && !exec::IsRan(transcript_.protocol()) && shared_.moving.insert(this).second) {
    if (shared_.moving.size() == 1) shared_.progressed_at = shared_.now;
    shared_.order.Add(*this, transcript_);
  }
}

const exec::Replay* Succession::begun_replay() const { return replay_ && ends_.has_backend() ? &*replay_ : nullptr; }

const char* Succession::WhyNoMove() const {
  if (shared_.settings.on_move == OnMove::kClose) return "its backend has gone";
  const auto is_backends = [](const exec::Step& step) {
    return step.asker == Party::kProgram && step.effect == exec::Move::Effect::kOpen;
  };
  // An ASP or an IPSP sends its ASP Up on an association that it has accepted too (RFC 4666, 1.4.8 and 4.3.4.1.2).
  const bool opens_unasked = transcript_.protocol() == exec::Protocol::kM3ua;
  const bool has_opening =
      !transcript_.steps().empty() && (opens_unasked || std::ranges::none_of(transcript_.steps(), is_backends));
  const bool needs_none =
      is_asp_down() || (shared_.settings.on_move == OnMove::kKeep && transcript_.protocol() == exec::Protocol::kNone);
  if (transcript_.overflowed() || (!has_opening && !needs_none))
    return "its backend has gone, and it has no opening exchange that can be replayed";
  return nullptr;
}

// A quiet ASP would learn of a restart only by its next heartbeat, and the backend would meanwhile discard what others
// send it. So it counts as moving until the backend has answered, or has aborted the leg.
void Succession::Probe() {
  constexpr uint32_t kM3uaIdentifier = 3;
  if (transcript_.protocol() != exec::Protocol::kM3ua || transcript_.steps().empty()) return;
  // A leg that has no room is retransmitting, and needs no probe.
  if (ends_.HasRoomToBackend()) ends_.SendOwnToBackend({ProbeMessage(/*is_answer=*/false), kM3uaIdentifier});
  probed_at_ = shared_.now;
  SetMoving(true);
}

void Succession::EndProbe() {
  if (std::exchange(probed_at_, std::nullopt) && ends_.has_backend()) SetMoving(false);
}

void Succession::BeginMove() {
  probed_at_.reset();
  audited_.clear();
  watchdogs_ = 0;
  SetMoving(true);
  replayed_at_ = released_at_ = std::nullopt;
  is_changed_ = true;
  must_move_ = false;
  if (transcript_.steps().empty()) return;
  // Without a Reset, the last one's connections still count.
  notes_requests_ = transcript_.protocol() == exec::Protocol::kDiameter;
  if (notes_requests_ || NeedsReset()) {
    ForgetNotes();
    ++move_;
  }
  if (notes_requests_) own_requests_.emplace(/*keeps_state=*/shared_.settings.on_move == OnMove::kKeep);
  replay_.emplace(transcript_, /*first_owed=*/0);
  for (auto& [tsn, letter] : transcript_.OpenRequests())
    ends_.Owe({.payload = std::move(letter.payload),
               .stream = letter.stream,
               .payload_protocol = letter.payload_protocol,
               .name = {.tsn = tsn}});
  if (!NeedsReset()) return;
  reset_.emplace(transcript_.protocol(), transcript_);
  last_sends_in_.reset();
  for (const client::Event& event : ends_.waiting_from_peer()) {
    if (const auto* const message = event.As<client::Message>()) OnArrival(*message);
  }
}

void Succession::NoteProgress() {
  if (shared_.moving.contains(this)) shared_.progressed_at = shared_.now;
}

void Succession::OnBackendUp() {
  NoteProgress();
  if (!replay_) SetMoving(false);
}

bool Succession::NeedsReset() const {
  return exec::IsRan(transcript_.protocol()) && shared_.settings.on_move != OnMove::kKeep && transcript_.HasSession();
}

// What is sent is at the gateway only once its commit is accepted.
std::optional<bool> Succession::IsConfirmed() {
  if (ends_.has_parked()) return std::nullopt;
  if (!last_sends_in_) {
    last_sends_in_ = shared_.batch.last_commit() + 1;
    shared_.batch.ConsumeAnswers();  // so that there is a next commit
  }
  if (!shared_.batch.HasAcceptedCommitFrom(*last_sends_in_)) return std::nullopt;
  const std::optional<bool> is_confirmed = shared_.batch.Inspect(ends_.peer());
  is_inspecting_ = !is_confirmed;
  return is_confirmed;
}

// A node that has ended an association itself has done with the former backend's sends on it.
bool Succession::LeavesUnread() const {
  if (ends_.keeps_peer() || (reset_ && reset_->is_awaited() && !reset_->is_open())) return false;
  return ends_.has_peer() || (reset_ && reset_->is_open() && reset_->is_unacknowledged());
}

// A Reset ends the UE connections of the whole node, so no backend may go on with any. It waits for each association
// that has yet to leave its own.
void Succession::AdvanceResets() {
  std::vector<Succession*> node = shared_.radio_nodes.With(*this);
  const bool leaves_unread = std::ranges::any_of(node, &Succession::LeavesUnread);
  std::erase_if(node, [](const Succession* each) { return !each->ends_.keeps_peer(); });
  const auto wake = [&](const Succession* each) {
    if (each != this) shared_.woken.push_back(each->ends_.peer());
  };
  if (leaves_unread) {
    for (Succession* const each : node) {
      if (each->reset_) each->reset_->OnOpenOneEnded();
      wake(each);
    }
    return;
  }
  const auto lags = [](const Succession* each) { return each->NeedsReset() && !each->is_flushing(); };
  if (std::ranges::any_of(node, &Succession::is_flushing) && std::ranges::any_of(node, lags)) {
    for (Succession* const each : node) {
      if (lags(each) && !std::exchange(each->must_move_, true)) wake(each);
    }
    return;
  }
  for (;;) {
    std::vector<exec::Reset*> resets;
    for (Succession* const each : node) {
      if (each->reset_ && each->reset_->is_awaited()) resets.push_back(&*each->reset_);
    }
    if (!exec::Reset::Advance(resets)) return;
    std::ranges::for_each(node, wake);
    ends_.WakeAt(shared_.now);
  }
}

void Succession::StepReset() {
  constexpr Duration kLookAgain = 50ms;
  if (!ends_.keeps_peer()) return LeavesUnread() ? AdvanceResets() : void();
  if (must_move_) ends_.MoveAgain();
  if (!reset_) return;
  if (reset_->has_due() && ends_.HasRoomToPeer()) SendToPeer(reset_->TakeDue());
  if (reset_->is_awaited()) {
    ends_.WakeAt(reset_->Step(
        shared_.now, /*is_held_up=*/false, [&] { return IsConfirmed(); }, transcript_));
    AdvanceResets();
    if (shared_.radio_nodes.With(*this).size() > 1) ends_.WakeAt(shared_.now + kLookAgain);
  }
  // Nobody who asks later must get the answer to our last question.
  if (is_inspecting_ && !reset_->is_awaited()) is_inspecting_ = !shared_.batch.Inspect(ends_.peer());
  if (is_inspecting_) ends_.WakeAt(shared_.now + kLookAgain);
  if (reset_->failure()) ends_.GiveUp(fmt::format("it {}", reset_->failure()));
  if (!reset_->is_ignored()) ForgetNotes();
}

// An association that has joined a radio node's session is replayed behind the one that has opened it.
bool Succession::IsReplayHeld() {
  if (!is_replaying() || !ends_.keeps_peer() || !exec::IsRan(transcript_.protocol())) return false;
  if (reset_ && reset_->holds_replay()) return true;
  if (JoinsTooEarly(transcript_.protocol(), transcript_.OpenFirstRequest())) return true;
  const auto goes_first = [](const Succession* each) {
    return each->transcript_.opens_session() && each->ends_.keeps_peer() && each->is_moving();
  };
  if (transcript_.opens_session() || std::ranges::none_of(shared_.radio_nodes.With(*this), goes_first)) return false;
  ends_.WakeAt(shared_.now + kOthersStepWithin);
  return true;
}

void Succession::Step() {
  if (probed_at_ && ends_.IsPast(*probed_at_ + shared_.settings.dead_after / 2)) EndProbe();
  if (reset_ || must_move_) StepReset();
  if (!replay_ || !ends_.has_backend()) return;
  if (std::exchange(is_replay_held_, IsReplayHeld())) replay_freed_at_ = shared_.now;
  if (is_replay_held_) return;
  const Instant opened_at = std::max(ends_.backend_opened_at(), replay_freed_at_);
  const bool is_held_back = shared_.order.HoldsBack(*this, transcript_, shared_.moving) &&
                            !ends_.IsPast(std::max(opened_at, shared_.progressed_at) + shared_.settings.dead_after / 2);
  if (is_held_back) ends_.WakeAt((held_back_at_ = shared_.now) + kOthersStepWithin);
  if (replay_->has_due() && !is_held_back && ends_.HasRoomToBackend()) {
    for (exec::Letter& letter : replay_->TakeDue()) ends_.SendOwnToBackend(std::move(letter));
    is_changed_ = true;
  }
  if (!released_at_ && (!replay_->done() || replay_->has_due())) {
    if (ends_.IsPast(std::max(opened_at, held_back_at_) + 2 * shared_.settings.dead_after))
      ends_.GiveUp("its new backend has not answered the opening exchange");
    return;
  }
  if (!released_at_ && AwaitsWatchdog()) return;
  if (!replayed_at_) NoteProgress();
  if (!probed_at_) SetMoving(false);
  const bool has_room = ends_.has_peer() && ends_.HasRoomToPeer();
  replayed_at_ = replayed_at_.value_or(shared_.now);
  // A backend that routes between its peers needs them all before their data comes, for as long as their move goes on.
  const bool needs_others = transcript_.protocol() == exec::Protocol::kM3ua || replay_->is_of_relay();
  if (!released_at_ && needs_others && !shared_.moving.empty() &&
      !ends_.IsPast(std::max(*replayed_at_, shared_.progressed_at) + shared_.settings.dead_after))
    return;
  released_at_ = released_at_.value_or(shared_.now);
  was_rejected_ = false;
  if (!ends_.IsPast(*released_at_ + kAnnouncementsFollowWithin) || !has_room) return;
  replay_->EndQuiet();
  SendToPeer(replay_->TakeNews());
  is_changed_ |= !audits_.empty();
  for (exec::Letter& audit : std::exchange(audits_, {})) {
    for (const uint32_t destination : exec::Classify(exec::Protocol::kM3ua, audit.payload).keys)
      audited_.insert(destination);
    ends_.SendOwnToBackend(std::move(audit));
  }
  if (!replay_->is_spent()) return;
  replay_.reset();
  is_changed_ = true;
}

}  // namespace hitless::proxy
