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

// A client that gives up a query closes and fails too, and its next run must not take the late answer for its own. But
// one that has opened a session, as an ASP or a Diameter node does, is there to stay. So is one with a contract.
bool Closes::MayPutOff(const Socket& socket) const {
  const bool has_dialled = socket.state != Socket::State::kListening && socket.asked_at != kLongAgo;
  const auto has_session = [](const auto& entry) { return entry.second->transcript.opens_session(); };
  const bool may_have_queried = socket.associations.empty() || !std::ranges::all_of(socket.associations, has_session);
  const bool may_be_tool = has_dialled && may_have_queried && !context_.settings.contract.is_declared();
  return !may_be_tool && context_.can_commit() && !context_.settings.close_on_exit;
}

void Closes::Add(Pending close) {
  pending_.push_back(std::move(close));
  next_look_ = std::min(next_look_, context_.now + kQuickestLookForRest);
}

bool Closes::PutOffShutdown(Association& association) {
  if (!association.is_up() || context_.succession.is_over() || !MayPutOff(*association.socket)) return false;
  if (!std::exchange(association.is_shutdown_put_off, true))
    Add({nullptr, association.socket->last_caller, context_.now, association.shared_from_this()});
  return true;
}

void Closes::ShutDown(Association& association) {
  if (!std::exchange(association.is_shutdown_put_off, false) || !association.socket || association.forgotten) return;
  context_.calls.OnEnding(*association.socket, SCTP_EOF, association.id);
  context_.inflow.Pump(association);
}

bool Closes::PutOff(Socket& socket) {
  if (socket.is_close_put_off) return true;
  const linger& lingering = socket.options.lingering;
  const bool caller_waits = lingering.l_onoff != 0 && lingering.l_linger != 0;
  const bool has_unread = std::ranges::any_of(socket.pipe.records(), &Record::is_message);
  const bool listens = socket.state == Socket::State::kListening;
  const bool has_legacy = listens || !socket.associations.empty() || has_unread;
  // An attempt to connect might be given an inherited association meanwhile, only to end it.
  const auto connects = [](const auto& entry) { return entry.second->state == Association::State::kConnecting; };
  const bool only_connects = !socket.associations.empty() && std::ranges::all_of(socket.associations, connects);
  if (caller_waits || !has_legacy || only_connects || !MayPutOff(socket)) return false;
  socket.is_close_put_off = true;
  socket.was_closed_empty = !has_unread;
  socket.dropped_at = context_.now;
  Add({&socket, socket.last_caller, context_.now});
  return true;
}

void Closes::CarryOut(Socket& socket) {
  std::erase_if(pending_, [&](const Pending& close) { return close.socket == &socket; });
  context_.calls.Close(socket);
}

void Closes::CarryOutShutdowns() {
  for (const AssociationRef& each : context_.associations.OldestFirst()) {
    if (each->is_shutdown_put_off) ShutDown(*each);
  }
}

void Closes::CarryOutThoseOf(pid_t process) {
  for (const Pending& close : std::exchange(pending_, {})) {
    if (close.process == process && !context_.succession.Is<Settling>()) {
      close.shut_down ? ShutDown(*close.shut_down) : void(context_.calls.Close(*close.socket));
    } else {
      pending_.push_back(close);
    }
  }
}

void Closes::CarryOutThrough(Instant closed_at) {
  if (context_.succession.Is<Settling>()) return;
  while (!pending_.empty() && pending_.front().closed_at <= closed_at) {
    const Pending close = std::move(pending_.front());
    pending_.pop_front();
    const bool has_ended = Program::HasEnded(close.process);
    if (!close.shut_down) {
      close.socket->is_close_put_off = false;
      if (!has_ended) context_.calls.Close(*close.socket);
    } else if (!has_ended) {
      ShutDown(*close.shut_down);
    } else {  // Another process may have the socket. The shutdown counts unless the whole program ends.
      orphans_.push_back({nullptr, 0, context_.now, close.shut_down});
    }
  }
}

Instant Closes::Turn() {
  for (; !orphans_.empty() && context_.now >= orphans_.front().closed_at + kUnwindsWithin; orphans_.pop_front()) {
    if (!context_.succession.is_over()) ShutDown(*orphans_.front().shut_down);
  }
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
