// How a bridge replaces and closes its legs.
#include "proxy/bridge.h"

namespace hitless::proxy {
namespace {

// A killed process closes its sockets one by one.
constexpr Duration kEndSettlesWithin = 100ms;
// A check's association that has ended this shortly before a leg is taken to have ended with it.
constexpr Duration kSameDeathWithin = 1s;
// A backend that is alive has this long for its last answers, since it can send nothing after our SHUTDOWN.
constexpr Duration kLastAnswersWithin = 1s;
// It has none left once it has said nothing to any peer for so long. One that routes answers on another leg.
constexpr Duration kQuietFor = 100ms;
// A peer whose backends keep dying may be the cause.
constexpr uint8_t kMostMovesInARow = 3;
constexpr Second kMoveHasHeldAfter = 10;

}  // namespace

void Bridge::CountAtBackend() {
  if (Backend* const backend = placement_.backend()) backend->newest_leg = std::max(backend->newest_leg, backend_.id);
  placement_.Count(backend_.is_up() && leaving_ == Leaving::kNo, owed_.bytes() + parked_.bytes());
}

void Bridge::SeekBackend() {
  if (ending_ != exec::Ending::kNone) return placement_.Clear();
  const Placement::Progress progress = placement_.Seek();
  progress.why_hopeless ? GiveUp(progress.why_hopeless) : WakeAt(progress.wake_at);
}

void Bridge::SetSourcePort(uint16_t port) {
  source_port_ = port;
  placement_.SetSourcePort(port);
  placement_.Clear();
  Save();
}

bool Bridge::Adopt(const client::Up& up) {
  if (backend_.id != 0 || ending_ != exec::Ending::kNone || !placement_.Adopt(up)) return false;
  backend_.id = up.association;
  backend_.streams = up.outbound_streams;
  backend_.opened_at = shared_.now;
  moved_in_ = shared_.clock.second();
  succession_.OnBackendUp();
  CountAtBackend();
  Save();
  return true;
}

void Bridge::Leave(Leaving leaving) {
  if (leaving <= leaving_) return;
  leaving_ = leaving;
  is_changed_ = true;
}

void Bridge::WatchBackend() {
  const Backend& backend = *placement_.backend();
  if (moves_ != 0 && IsPast(moved_in_ + kMoveHasHeldAfter - 1)) {
    moves_ = 0;
    is_changed_ = true;
  }
  if (backend.died_at > backend_.opened_at) Leave(Leaving::kDead);
  // A close waits for as long as the backend takes to read, unless the operator moves a peer that waits behind it.
  const bool is_closing = ending_ != exec::Ending::kNone;
  if (is_closing ? backend.sheds_peers() && is_peer_back_ : backend.sheds_peers() || placement_.is_misplaced())
    Leave(Leaving::kAsked);
  if (leaving_ == Leaving::kNo) {
    if (is_ready() && backend.forgot_at > std::max(backend_.opened_at, probed_at_)) {
      probed_at_ = shared_.now;
      succession_.Probe();
    }
    return;
  }
  if (!is_closing) succession_.SetMoving(true);
  if (!backend_.waiting.empty() && !leaving_since_) WakeAt(shared_.now);  // Those may be parked now.
  leaving_since_ = leaving_since_.value_or(shared_.now);
  if (leaving_ == Leaving::kDead || IsPast(*leaving_since_ + kLastAnswersWithin + shared_.settings.dead_after)) {
    Close(backend_, exec::Ending::kAbort);
  } else if (!is_used_ || IsPast(*leaving_since_ + kLastAnswersWithin) ||
             (owed_.empty() && IsPast(std::max(*leaving_since_, backend.check.heard_at) + kQuietFor))) {
    Close(backend_, exec::Ending::kShutdown);
  }
}

// Sends that were on their way to the gateway come back behind the Down.
bool Bridge::HasSettled() {
  constexpr Duration kLookAgain = 5ms;
  if (barrier_ == 0) barrier_ = shared_.batch.RaiseBarrier();
  if (!shared_.batch.IsPassed(barrier_)) {
    WakeAt(shared_.now + kLookAgain);
    return false;
  }
  if (leaving_ == Leaving::kAsked && backend_.end->reason == client::CloseReason::kShutdown) return true;
  if (!IsPast(*backend_.ended_at + kEndSettlesWithin)) return false;
  if (ending_ != exec::Ending::kNone || !NeedsProofOfClose() || !IsVouchedFor()) return true;
  // A backend that has stopped listening is about to exit. Nobody waits for a peer that will probably be closed.
  if (succession_.is_moving()) placement_.backend()->check.Confirm(shared_.now);
  succession_.SetMoving(false);
  return IsPast(*backend_.ended_at + shared_.settings.dead_after);
}

const char* Bridge::WhyNoMove() const {
  if (moves_ >= kMostMovesInARow) return "one backend after another has failed with it";
  return is_used_ ? succession_.WhyNoMove() : nullptr;
}

// Only an open session that could be moved has anything to lose.
bool Bridge::NeedsProofOfClose() const { return !WhyNoMove() && !succession_.is_asp_down(); }

// A killed program's leg ends only once we have taken all that it had sent.
bool Bridge::MayHaveEnded() const {
  return !backend_.is_up() || backend_.id <= placement_.backend()->record.last_leg_in_doubt;
}

// A kernel ends the associations of a killed process as if that had closed them, but it ends the check's too.
bool Bridge::LooksLikeClose() const {
  using enum client::CloseReason;
  const auto [reason, abort_cause] = *backend_.end;
  return leaving_ == Leaving::kNo && (reason == kShutdown || (reason == kPeerAborted && abort_cause != 0)) &&
         placement_.backend()->check.lost_at() + kSameDeathWithin < *backend_.ended_at;
}

// A peer that could be moved is closed only on proof: the check's association is older than the leg, and outlasts it
// for as long as the network may delay its end. Or the peer stays silent for as long, so that a replay would pass it
// off as alive. Without such proof, a backend that means its close must repeat it.
bool Bridge::IsVouchedFor() const {
  const bool is_silent = succession_.is_silent() && peer_.waiting.empty();
  return peer_.is_up() && LooksLikeClose() && (is_silent || placement_.backend()->check.HasStoodSince(backend_.id));
}

void Bridge::OnBackendGone() {
  using enum client::CloseReason;
  const client::CloseReason reason = backend_.end->reason;
  if (leaving_ != Leaving::kAsked) ++moves_;
  const char* const objection = WhyNoMove();
  const bool is_close = NeedsProofOfClose() ? IsVouchedFor() : LooksLikeClose();
  const bool is_over = ending_ != exec::Ending::kNone || objection || is_close;
  // A program's own abort discards what it has not read, and so may its answer to ours. One that we leave may hang, or
  // be stopped next.
  if (reader_) {
    const bool is_harmless = reason == kShutdown || (reason == kApplicationAborted && reader_->unread.is_empty());
    EndReader(is_over && leaving_ == Leaving::kNo && is_harmless);
  }
  if (is_close && ending_ == exec::Ending::kNone)
    ending_ = reason == kShutdown ? exec::Ending::kShutdown : exec::Ending::kAbort;
  backend_ = {};
  barrier_ = 0;
  leaving_ = Leaving::kNo;
  leaving_since_.reset();
  last_sends_in_.reset();
  owed_from_ = 0;
  is_changed_ = true;
  placement_.Clear();
  if (ending_ == exec::Ending::kNone) objection ? GiveUp(objection) : Move();
}

// A program that reads on is watched through its check. Without one that has outlasted the leg, its death could pass
// unseen, so only its window can vouch for it.
void Bridge::EndReader(bool may_read_on) {
  Readers::Reader& reader = *std::exchange(reader_, nullptr);
  const HealthCheck& check = placement_.backend()->check;
  const bool has_read_all = reader.unread.is_empty() && ending_ != exec::Ending::kNone &&
                            check.lost_at() + shared_.settings.dead_after < shared_.now;
  const bool is_watched = check.HasStoodSince(backend_.id) || has_read_all;
  if (may_read_on && is_watched) return shared_.readers.Close(reader);
  shared_.readers.Lose(reader);
}

void Bridge::Move() {
  ++shared_.counters.peers_moved;
  placement_.BeginSeeking();
  succession_.BeginMove();
}

void Bridge::Owe(client::Message message) {
  if (owed_.contains(message.name.tsn)) return;
  owed_.Put({.peer = peer_.id, .message = std::move(message), .leg = UINT64_MAX, .since = shared_.clock.second()});
  owed_from_ = 0;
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

void Bridge::CloseLegs() {
  using exec::Ending;
  if (ending_ == Ending::kNone && peer_.is_finished() && !has_owed_to_give() &&
      (!succession_.is_moving() || backend_.id == 0)) {
    ending_ = peer_.end->reason == client::CloseReason::kShutdown ? Ending::kShutdown : Ending::kAbort;
    is_changed_ = true;
  }
  if (ending_ == Ending::kNone) return;
  succession_.SetMoving(false);
  for (Leg* const leg : {&peer_, &backend_}) {
    if (!leg->is_up() || leg->closed_by >= ending_ || (leg == &peer_ && !parked_.empty())) continue;
    if (MayClose(*leg)) Close(*leg, ending_);
  }
}

// The last window of a backend shows whether it has read all. That is worth a short wait.
bool Bridge::MayClose(const Leg& leg) {
  constexpr Duration kLookAgain = 10ms;
  closing_since_ = closing_since_.value_or(shared_.now);
  const bool aborts = ending_ == exec::Ending::kAbort;
  if (&leg == &backend_ && reader_ && (aborts || shared_.now < *closing_since_ + kLastAnswersWithin) &&
      !shared_.readers.HasFinalWindow(*reader_)) {
    WakeAt(shared_.now + kLookAgain);
    return false;
  }
  return !aborts || IsFlushed(leg);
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

bool Bridge::is_over() const { return has_no_backend() && peer_.is_finished() && owed_.empty() && parked_.empty(); }

}  // namespace hitless::proxy
