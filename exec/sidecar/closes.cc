#include "sidecar/closes.h"

#include "sidecar/context.h"
#include "sidecar/program.h"

namespace hitless::exec {
namespace {

// A program that sleeps over a message, or goes on reading, has the first time to die. One that does neither and runs
// may be unwinding on a busy machine, and has the second.
constexpr Duration kDiesWithin = 250ms, kUnwindsWithin = 2s;
constexpr Duration kQuickestLookForRest = 200us;

}  // namespace

bool Closes::PutOff(Socket& socket) {
  if (socket.is_close_put_off) return true;
  const linger& lingering = socket.options.lingering;
  const bool caller_waits = lingering.l_onoff != 0 && lingering.l_linger != 0;
  const bool has_unread = std::ranges::any_of(socket.pipe.records(), &Record::is_message);
  const bool listens = socket.state == Socket::State::kListening;
  const bool has_legacy = listens || !socket.associations.empty() || has_unread;
  // A client that gives up a query closes and fails too. Its next run must not be given the late answer.
  const bool has_dialled = !listens && socket.asked_at != kLongAgo;
  // An attempt to connect might be given an inherited association meanwhile, only to end it.
  const auto connects = [](const auto& entry) { return entry.second->state == Association::State::kConnecting; };
  const bool only_connects = !socket.associations.empty() && std::ranges::all_of(socket.associations, connects);
  if (caller_waits || !has_legacy || has_dialled || only_connects || !context_.can_commit() ||
      context_.settings.close_on_exit) {
    return false;
  }
  socket.is_close_put_off = true;
  socket.was_closed_empty = !has_unread;
  socket.dropped_at = context_.now;
  pending_.push_back({&socket, socket.last_caller, context_.now});
  next_look_ = std::min(next_look_, context_.now + kQuickestLookForRest);
  return true;
}

void Closes::CarryOut(Socket& socket) {
  std::erase_if(pending_, [&](const Pending& close) { return close.socket == &socket; });
  context_.calls.Close(socket);
}

void Closes::CarryOutThoseOf(pid_t process) {
  for (const Pending& close : std::exchange(pending_, {})) {
    if (close.process == process && !context_.succession.Is<Settling>()) {
      context_.calls.Close(*close.socket);
    } else {
      pending_.push_back(close);
    }
  }
}

void Closes::CarryOutThrough(Instant closed_at) {
  if (context_.succession.Is<Settling>()) return;
  for (; !pending_.empty() && pending_.front().closed_at <= closed_at; pending_.pop_front()) {
    const Pending& close = pending_.front();
    close.socket->is_close_put_off = false;
    if (!Program::HasEnded(close.process)) context_.calls.Close(*close.socket);
  }
}

Instant Closes::Turn() {
  if (pending_.empty()) return kNever;
  const Instant now = context_.now;
  if (now < next_look_) return next_look_;
  const Commits& commits = context_.commits;
  next_look_ =
      now + std::clamp<Duration>((now - pending_.front().closed_at) / 4, kQuickestLookForRest, kDiesWithin / 4);
  if (commits.is_pair_stalled()) return next_look_;  // Its exit may be waiting for the pair.

  const Activity activity = commits.is_awaited() ? Activity::kRunning : context_.threads.Look();
  const bool sleeps = activity != Activity::kRunning && activity != Activity::kDying;
  // At the first look it may have been waiting for us.
  const bool rests = activity == Activity::kAtRest && rest_seen_at_ > commits.last_stir();
  rest_seen_at_ = activity == Activity::kAtRest ? now : kLongAgo;
  const Instant last_sign_of_life = sleeps ? now : commits.last_read();
  CarryOutThrough(rests ? now : std::max(now - kUnwindsWithin, std::min(last_sign_of_life, now - kDiesWithin)));
  return next_look_;
}

}  // namespace hitless::exec
