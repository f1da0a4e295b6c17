// How the server replaces an instance whose library is alive, and whose application consumes nothing.
#include <fmt/core.h>

#include "mailbox/connection.h"
#include "mailbox/server.h"

namespace hitless::mailbox {

void Server::WatchConsumption(Instant now) {
  for (const auto& [name, mailbox] : service_->store.mailboxes()) ages_[name].Look(now, mailbox);
  unfinished_for_ = 0s;
  for (const auto& [id, each] : connections_) {
    constexpr Duration kSlowDelivery = 100ms;
    if (!each->attachment || !each->window.size()) continue;
    unfinished_for_ =
        std::max({unfinished_for_, each->delay.At(each->last_heard), ages_[each->application].age() - kSlowDelivery});
  }
  for (const auto& [id, connection] : connections_) {
    const auto deadline = config_.stuck_after.find(connection->application);
    if (!connection->attachment || deadline == config_.stuck_after.end()) continue;
    const Duration idle = connection->attachment->IdleFor(now);
    if (idle < deadline->second || !Replace(now, *connection)) continue;
    log_.Write(Severity::kAlarm, "application_stuck",
               fmt::format("An instance of '{}' has consumed nothing for {} ms, so another takes its messages.",
                           connection->application, idle / 1ms));
  }
}

std::optional<std::string> Server::HandOver(Instant now, const std::string& application) {
  if (!service_) return "this node is not the primary";
  FinishCommits();
  if (!service_->store.PositionOf(application).seats.empty()) {
    return fmt::format("'{}' has workers and no single owner; stop the worker that is to give up its share",
                       application);
  }
  Connection* const owner = FindAttached(application);
  if (!owner) return fmt::format("no instance of '{}' owns its mailbox", application);
  if (!Replace(now, *owner)) return fmt::format("no twin of '{}' is waiting", application);
  return std::nullopt;
}

// A deposed worker falls silent until its application receives again, and so loses its seat like one that has gone.
bool Server::Replace(Instant now, Connection& stuck) {
  const bool is_worker = stuck.attachment->share().is_workers();
  for (const auto& [id, other] : connections_) {
    const bool is_rival = other->application == stuck.application && other->instance != stuck.instance;
    if (!is_rival || !succession_.IsAlive(now, other->last_heard)) continue;
    const bool is_twin =
        other->candidacy && other->candidacy->worker == WorkerId{} && !IsEarlierTry(other->instance, stuck.instance);
    if (is_worker ? !other->attachment : !is_twin) continue;
    Depose(stuck, /*until_it_receives=*/true);
    if (is_twin) Admit(*other, *other->candidacy);
    return true;
  }
  return false;
}

}  // namespace hitless::mailbox
