#include "mailbox/ownerships.h"

#include <fmt/core.h>

#include "sctp/state/store.h"

namespace hitless::mailbox {

Ownerships::Ownerships(const Service& service, uint32_t term, const sctp::Config& config, Connections& connections,
                       Outbox& outbox, const Succession& succession, Crashes& crashes, TablePreloads& preloads,
                       EventLog& log, Counters& counters)
    : service_(service),
      term_(term),
      config_(config),
      connections_(connections),
      outbox_(outbox),
      succession_(succession),
      crashes_(crashes),
      preloads_(preloads),
      log_(log),
      counters_(counters),
      send_memory_(service.associations.outbound_bytes()) {
  if (!service.from_wal) return;
  for (const auto& [name, mailbox] : service.store.mailboxes()) maybe_offered_[name] = mailbox.position().last;
}

DeliveryNumber Ownerships::MaybeOfferedThrough(const std::string& application) const {
  const auto found = maybe_offered_.find(application);
  return found == maybe_offered_.end() ? DeliveryNumber{} : found->second;
}

void Ownerships::Detach(Connection& connection) {
  if (connection.attachment) connection.attachment->requests().Settle();
  connection.attachment.reset();
  connection.candidacy.reset();
}

OwnerSigns Ownerships::SignsOf(const std::string& application, InstanceId owner) const {
  OwnerSigns signs{.owner = owner};
  for (const auto& [id, connection] : connections_) {
    if (owner == InstanceId{} || connection->instance != owner || connection->application != application) continue;
    signs.connected = true;
    signs.attached = signs.attached || connection->attachment;
    signs.last_heard = std::max(signs.last_heard, connection->last_heard);
  }
  return signs;
}

void Ownerships::Admit(Connection& connection, frame::Attach attach) {
  const std::string& application = connection.application;
  if (Connection* previous = FindAttached(connections_, application);
      previous && previous->instance != attach.instance) {
    Depose(*previous, Ending::kFailed);
  } else if (previous) {
    // The same instance, on a connection that it has given up.
    outbox_.Close(previous->id);
    connections_.erase(ConnectionId(previous->id));
  }
  const InstanceId former_owner = service_.store.PositionOf(application).owner;
  if (former_owner != attach.instance) {
    BeforeOwnerChanges(application);
    service_.recorder.Record(Claimed{application, attach.instance});
    log_.Write(Severity::kInfo, "application_owner_changed",
               fmt::format("Instance {:016x} now owns the mailbox of '{}'.", attach.instance.value, application));
  }
  Begin(connection, attach, Share{}, former_owner != attach.instance ? std::optional(former_owner) : std::nullopt);
}

void Ownerships::BeforeOwnerChanges(const std::string& application) {
  ++counters_.owner_changes;
  const Position& position = service_.store.PositionOf(application);
  const DeliveryNumber maybe_seen =
      std::max(MaybeOfferedThrough(application), std::min(position.doubt.through, position.last));
  if (maybe_seen > position.offered) service_.recorder.Record(Offered{application, maybe_seen});
  crashes_.OnOwnerChanges(application);
}

void Ownerships::Begin(Connection& connection, const frame::Attach& attach, Share share,
                       std::optional<InstanceId> predecessor) {
  ++counters_.attachments;
  send_memory_.Divide(config_.send_memory, service_.associations.outbound_bytes(),
                      std::max<size_t>(config_.Applications().size(), 1));
  connection.candidacy.reset();
  crashes_.NoteReturn(connection);
  connection.attachment.emplace(service_, config_, connection.application, attach, share, predecessor,
                                preloads_.FeedFor(connection, attach, share), send_memory_,
                                connection.LineThrough(outbox_), counters_);
}

void Ownerships::Depose(Connection& connection, Ending ending, bool until_it_receives) {
  if (ending == Ending::kFailed) crashes_.NoteFailure(connection);
  connection.earlier_work = ending == Ending::kAsked ? connection.work() : std::nullopt;
  frame::Deposed deposed{.term = term_, .until_it_receives = until_it_receives};
  if (connection.attachment) deposed.last_request = connection.attachment->requests().last();
  Detach(connection);
  outbox_.Send(connection.id, EncodeFrame(deposed));
}

void Ownerships::DeposeWorker(const std::string& application, WorkerId worker, Ending ending) {
  for (const auto& [id, connection] : connections_) {
    if (connection->attachment && connection->application == application && connection->instance == worker)
      Depose(*connection, ending);
  }
}

// It may have missed the acceptance of its last requests. Those must not come back as failed.
void Ownerships::TellOfDeposition(Connection& connection, InstanceId instance) {
  connection.earlier_work = connection.work();
  const Position& position = service_.store.PositionOf(connection.application);
  outbox_.Send(connection.id, EncodeFrame(frame::Deposed{term_, position.LastRequestOfFormer(instance)}));
}

std::optional<std::string> Ownerships::HandOver(Instant now, const std::string& application) {
  if (!service_.store.PositionOf(application).seats.empty()) {
    return fmt::format("'{}' has workers and no single owner; stop the worker that is to give up its share",
                       application);
  }
  Connection* const owner = FindAttached(connections_, application);
  if (!owner) return fmt::format("no instance of '{}' owns its mailbox", application);
  if (!Replace(now, *owner, Ending::kAsked)) return fmt::format("no twin of '{}' is waiting", application);
  return std::nullopt;
}

// A deposed worker falls silent until its application receives again, and so loses its seat like one that has gone.
bool Ownerships::Replace(Instant now, Connection& stuck, Ending ending) {
  const bool is_worker = stuck.attachment->share().is_workers();
  for (const auto& [id, other] : connections_) {
    const bool is_rival = other->application == stuck.application && other->instance != stuck.instance;
    if (!is_rival || !succession_.IsAlive(now, other->last_heard)) continue;
    const bool is_twin =
        other->candidacy && other->candidacy->worker == WorkerId{} && !IsEarlierTry(other->instance, stuck.instance);
    if (is_worker ? !other->attachment : !is_twin) continue;
    Depose(stuck, ending, /*until_it_receives=*/true);
    if (is_twin) Admit(*other, *other->candidacy);
    return true;
  }
  return false;
}

void Ownerships::ReplaceStuck(Instant now) {
  for (const auto& [id, connection] : connections_) {
    const auto deadline = config_.stuck_after.find(connection->application);
    if (!connection->attachment || deadline == config_.stuck_after.end()) continue;
    const Duration idle = connection->attachment->IdleFor(now);
    // The library of a worker that is to yield keeps its messages from it for a while.
    const Duration withheld = connection->attachment->is_asked_to_yield() ? frame::YieldAsked::kPatience : 0s;
    if (idle < deadline->second + withheld || !Replace(now, *connection, Ending::kFailed)) continue;
    log_.Write(Severity::kAlarm, "application_stuck",
               fmt::format("An instance of '{}' has consumed nothing for {} ms, so another takes its messages.",
                           connection->application, idle / 1ms));
  }
}

}  // namespace hitless::mailbox
