// How a bridge opens, judges, replaces and closes its legs.
#include "proxy/bridge.h"

namespace hitless::proxy {
namespace {

// A killed process closes its sockets one by one, and sends that were on their way come back behind the Down.
constexpr Duration kEndSettlesWithin = 100ms;
// A check's association that has ended this shortly before a leg is taken to have ended with it.
constexpr Duration kSameDeathWithin = 1s;
// A backend that is alive has this long for its last answers, since it can send nothing after our SHUTDOWN.
constexpr Duration kLastAnswersWithin = 1s;
// It has none left once it has said nothing to any peer for so long. One that routes answers on another leg.
constexpr Duration kQuietFor = 100ms;
// A peer whose backends keep dying may be the cause.
constexpr uint8_t kMostMovesInARow = 3;
constexpr Duration kMoveHasHeldAfter = 10s;

}  // namespace

void Bridge::SetBackend(Backend* backend) {
  if (backend == chosen_) return;
  if (chosen_) --chosen_->peers;
  if (backend) ++backend->peers;
  chosen_ = backend;
  backend_name_ = backend ? backend->name() : "";
  dial_ = 0;
  is_changed_ = true;
}

// With no backend at all it waits for as long as one may take to restart.
void Bridge::SeekBackend(bool has_port) {
  if (ending_ != exec::Ending::kNone) return SetBackend(nullptr);
  const Duration patience = shared_.settings.dead_after;
  if (IsPast(seeking_since_ + 4 * patience)) return GiveUp("no backend has taken it");
  if (!has_port) return;
  if (!chosen_ || !chosen_->takes_peers()) {
    SetBackend(nullptr);
    SetBackend(shared_.backends.Choose(shared_.source_ports.Find(source_port_)->backend));
  }
  if (!chosen_) {
    none_since_ = none_since_.value_or(shared_.now);
    if (IsPast(*none_since_ + patience)) GiveUp("no backend takes peers");
    return;
  }
  none_since_.reset();
  if (dial_ == 0 && IsPast(dial_at_)) Dial();
}

void Bridge::Dial() {
  const BackendSettings& backend = chosen_->record.settings;
  dial_ = (shared_.random.Next() << 16 | source_port_) | uint64_t{1} << 63;
  shared_.batch.Order({.kind = sctp::Order::Kind::kConnect,
                       .context = dial_,
                       .local_port = source_port_,
                       .addresses = backend.addresses,
                       .port = backend.port,
                       .tuning = {.outbound_streams = peer_streams_, .inbound_streams = peer_.streams}});
}

// An earlier leg between the same ports may still be closing.
void Bridge::OnFailedDial(client::Answer answer) {
  using enum client::Answer;
  constexpr Duration kRedialAfter = 100ms;
  constexpr uint8_t kMostTries = 100;
  dial_ = 0;
  dial_at_ = shared_.now + kRedialAfter;
  if (answer == kRefused || answer == kUnreachable || answer == kNotPermitted) shared_.backends.OnFailedDial(*chosen_);
  ports_in_use_ = answer == kInUse ? ports_in_use_ + 1 : 0;
  if (ports_in_use_ < kMostTries) return;
  shared_.source_ports.Ban(source_port_);
  GiveUp(fmt::format("another application has the port {}", source_port_));
}

// A leg is known by its ports and address, since it may be a predecessor's dial that has opened it.
bool Bridge::Adopt(const client::Up& up) {
  if (backend_.id != 0 || !chosen_ || ending_ != exec::Ending::kNone) return false;
  const BackendSettings& backend = chosen_->record.settings;
  const auto is_its = [&](const IpAddress& each) {
    return std::ranges::count(up.peer_addresses, each.ToString()) != 0;
  };
  if (up.peer_port != backend.port || std::ranges::none_of(backend.addresses, is_its)) return false;
  backend_.id = up.association;
  backend_.streams = up.outbound_streams;
  backend_.opened_at = shared_.now;
  dial_ = 0;
  shared_.source_ports.NoteBackend(source_port_, backend_name_);
  succession_.OnBackendUp();
  Save();
  return true;
}

void Bridge::WatchBackend() {
  if (!backend_.is_up()) return;
  if (moves_ != 0 && IsPast(backend_.opened_at + kMoveHasHeldAfter)) {
    moves_ = 0;
    is_changed_ = true;
  }
  const Leaving due = chosen_->died_at > backend_.opened_at                      ? Leaving::kDead
                      : chosen_->sheds_peers() && ending_ == exec::Ending::kNone ? Leaving::kAsked
                                                                                 : Leaving::kNo;
  if (due > leaving_) {
    leaving_ = due;
    is_changed_ = true;
  }
  if (leaving_ == Leaving::kNo) return;
  succession_.SetMoving(true);
  leaving_since_ = leaving_since_.value_or(shared_.now);
  if (leaving_ == Leaving::kDead || IsPast(*leaving_since_ + kLastAnswersWithin + shared_.settings.dead_after)) {
    Close(backend_, exec::Ending::kAbort);
  } else if (IsPast(*leaving_since_ + kLastAnswersWithin) ||
             (owed_.empty() && IsPast(std::max(*leaving_since_, chosen_->check.heard_at) + kQuietFor))) {
    Close(backend_, exec::Ending::kShutdown);
  }
}

// A kernel ends the associations of a killed process as if that had closed them. So the backend's check decides: a
// backend that has kept that association, and still takes a new one, has ended this leg on purpose.
Bridge::Fate Bridge::JudgeEnd() {
  using enum client::CloseReason;
  const Instant settled_at = *backend_.ended_at + kEndSettlesWithin;
  const client::CloseReason reason = backend_.end->reason;
  if (leaving_ == Leaving::kAsked && reason == kShutdown) return Fate::kLeft;
  if (!IsPast(settled_at)) return Fate::kUndecided;
  if (leaving_ != Leaving::kNo) return Fate::kLost;
  // The peer's close may have crossed a death, which matters only for the copies.
  if (reason == kShutdown && ending_ != exec::Ending::kNone && !backend_.has_copies) return Fate::kClosed;
  // An application's abort has a cause (RFC 9260, 9.1). One without is from a stack that has forgotten the association.
  // Our own has no answer, so the backend may have died just before it, with messages unread.
  const bool may_be_meant = reason == kShutdown || reason == kApplicationAborted ||
                            (reason == kPeerAborted && backend_.end->abort_cause != 0);
  if (!may_be_meant || chosen_->check.lost_at() + kSameDeathWithin >= *backend_.ended_at) return Fate::kLost;
  if (chosen_->check.confirmed_at() >= settled_at) return JudgeClose();
  chosen_->check.Confirm(settled_at);
  return IsPast(settled_at + 2 * shared_.settings.dead_after) ? Fate::kLost : Fate::kUndecided;
}

// A backend that is restarted at once takes handshakes too. So a peer that could be moved is closed only on proof: the
// check's association is older than the leg, and outlasts it. A backend that means its close will repeat it.
Bridge::Fate Bridge::JudgeClose() {
  if (ending_ != exec::Ending::kNone || !peer_.is_up() || WhyNoMove()) return Fate::kClosed;
  if (!chosen_->check.HasStoodSince(backend_.id)) return Fate::kLost;
  // The network may have lost the check's end, which will then be repeated.
  return IsPast(*backend_.ended_at + shared_.settings.dead_after) ? Fate::kClosed : Fate::kUndecided;
}

const char* Bridge::WhyNoMove() const {
  if (moves_ >= kMostMovesInARow) return "one backend after another has failed with it";
  return is_used_ ? succession_.WhyNoMove() : nullptr;
}

void Bridge::OnBackendGone(Fate fate) {
  if (fate == Fate::kUndecided) return;
  // A program that we leave may hang, or be stopped next. Its own abort discards what it has not read, and ours has no
  // answer that shows it alive.
  const client::CloseReason reason = backend_.end->reason;
  const bool reads_all = fate == Fate::kClosed && reason != client::CloseReason::kPeerAborted &&
                         (reason == client::CloseReason::kShutdown || chosen_->check.HasStoodSince(backend_.id));
  if (backend_.has_copies && !reads_all) shared_.copies.NoteLost(backend_.id);
  if (fate == Fate::kLost) ++moves_;
  if (fate == Fate::kClosed && ending_ == exec::Ending::kNone)
    ending_ = reason == client::CloseReason::kShutdown ? exec::Ending::kShutdown : exec::Ending::kAbort;
  backend_ = {};
  leaving_ = Leaving::kNo;
  leaving_since_.reset();
  last_sends_in_.reset();
  owed_from_ = 0;
  SetBackend(nullptr);
  if (ending_ != exec::Ending::kNone) return;
  const char* const objection = WhyNoMove();
  objection ? GiveUp(objection) : Move();
}

void Bridge::Move() {
  ++shared_.counters.peers_moved;
  seeking_since_ = shared_.now;
  succession_.BeginMove();
}

void Bridge::MoveAgain() {
  if (backend_.id == 0) return succession_.BeginMove();
  if (leaving_ != Leaving::kNo || !backend_.is_up()) return;
  leaving_ = Leaving::kAsked;
  is_changed_ = true;
  WakeAt(shared_.now);
}

// The peer learns that its backend is gone, as it would without us.
void Bridge::GiveUp(std::string_view why) {
  if (ending_ != exec::Ending::kNone) return;
  ending_ = exec::Ending::kShutdown;
  is_changed_ = true;
  WakeAt(shared_.now);
  if (!peer_.is_up()) return;
  ++shared_.counters.peers_closed;
  shared_.log.Write(Severity::kWarning, "pool_closes_peer",
                    fmt::format("The pool '{}' shuts down the association with {} port {}: {}.", shared_.settings.name,
                                caller_.address(), caller_.port, why));
}

void Bridge::Hurry() { hurried_at_ = hurried_at_.value_or(shared_.now); }

void Bridge::CloseLegs() {
  using exec::Ending;
  if (ending_ == Ending::kNone && peer_.is_finished() && !has_owed_to_give() &&
      (!succession_.is_moving() || backend_.id == 0)) {
    ending_ = peer_.end->reason == client::CloseReason::kShutdown ? Ending::kShutdown : Ending::kAbort;
    is_changed_ = true;
  }
  const bool is_late = hurried_at_ && peer_.ended_at && IsPast(*hurried_at_ + 2 * shared_.settings.dead_after);
  if (is_late && ending_ != Ending::kAbort) {
    ending_ = Ending::kAbort;
    is_changed_ = true;
    WakeAt(shared_.now);
  }
  if (ending_ == Ending::kNone) return;
  succession_.SetMoving(false);
  for (Leg* const leg : {&peer_, &backend_}) {
    if (!leg->is_up() || leg->closed_by >= ending_) continue;
    if (ending_ == Ending::kShutdown || is_late || IsFlushed(*leg)) Close(*leg, ending_);
  }
}

// An abort discards what is queued. The end that aborted has seen those messages acknowledged, so they go first.
bool Bridge::IsFlushed(const Leg& leg) {
  constexpr Duration kLookAgain = 10ms;
  WakeAt(shared_.now + kLookAgain);
  if (!last_sends_in_) {
    last_sends_in_ = shared_.batch.last_commit() + 1;
    shared_.batch.ConsumeAnswers();  // so that there is a next commit
  }
  return shared_.batch.HasAcceptedCommitFrom(*last_sends_in_) && shared_.batch.IsConfirmed(leg.id);
}

void Bridge::Close(Leg& leg, exec::Ending ending) {
  if (leg.closed_by >= ending) return;
  leg.closed_by = ending;
  shared_.batch.Close(leg.id, ending == exec::Ending::kAbort);
}

bool Bridge::is_over() const { return has_no_backend() && peer_.is_finished() && owed_.empty(); }

}  // namespace hitless::proxy
