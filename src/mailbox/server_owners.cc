// How the server gives a mailbox to the instance that asks for it.
#include <fmt/core.h>

#include "mailbox/connection.h"
#include "mailbox/server.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {

Instant Server::ConsiderCandidate(Instant now, Connection& candidate) {
  const Position& position = service_->store.PositionOf(candidate.application);
  const bool is_worker = candidate.candidacy->worker != WorkerId{};
  const bool has_seat = position.ShareOf(candidate.candidacy->worker).is_workers();
  // While there are workers, ReviewWorkers seats the newcomers.
  if (!position.seats.empty() && (!has_seat || IsAskingWorkers(candidate.application))) return kNever;
  const InstanceId holder = position.HolderOf(candidate.candidacy->worker);
  if (IsEarlierTry(candidate.candidacy->instance, holder)) {  // It was held up on a connection that has been given up.
    candidate.candidacy.reset();
    return kNever;
  }
  // An incumbent goes first, because it knows what it has had of the earlier lineage's spool.
  const bool goes_first = position.owner == InstanceId{} && (candidate.candidacy->incumbent || position.generation > 0);
  // It may have become the owner by a bid on a connection that it had already given up.
  if (!IsEarlierTry(position.owner, candidate.instance) && position.owner != candidate.instance && !goes_first) {
    const OwnerSigns signs = SignsOf(candidate.application, position.owner);
    if (const Instant gone = succession_.GoneAt(signs); now < gone) return gone;
    if (!succession_.IsWitnessed(signs, candidate.heard_before)) return kNever;
  }
  is_worker ? AdmitWorker(candidate, *candidate.candidacy) : Admit(candidate, *candidate.candidacy);
  return candidate.attachment ? now : kNever;
}

OwnerSigns Server::SignsOf(const std::string& application, InstanceId owner) const {
  OwnerSigns signs{.owner = owner};
  for (const auto& [id, connection] : connections_) {
    if (owner == InstanceId{} || connection->instance != owner || connection->application != application) continue;
    signs.connected = true;
    signs.attached = signs.attached || connection->attachment;
    signs.last_heard = std::max(signs.last_heard, connection->last_heard);
  }
  return signs;
}

void Server::Admit(Connection& connection, frame::Attach attach) {
  const std::string& application = connection.application;
  if (Connection* previous = FindAttached(application); previous && previous->instance != attach.instance) {
    Depose(*previous);
  } else if (previous) {
    // The same instance, on a connection that it has given up.
    outbox_.Close(previous->id);
    connections_.erase(ConnectionId(previous->id));
  }
  const InstanceId former_owner = service_->store.PositionOf(application).owner;
  if (former_owner != attach.instance) {
    BeforeOwnerChanges(application);
    service_->recorder.Record(Claimed{application, attach.instance});
    log_.Write(Severity::kInfo, "application_owner_changed",
               fmt::format("Instance {:016x} now owns the mailbox of '{}'.", attach.instance.value, application));
  }
  Begin(connection, attach, Share{}, former_owner != attach.instance ? std::optional(former_owner) : std::nullopt);
}

// A WAL may have forgotten what was offered to the last owner.
void Server::BeforeOwnerChanges(const std::string& application) {
  ++counters_.owner_changes;
  const DeliveryNumber inherited = last_inherited_[application];
  if (service_->from_wal && inherited > service_->store.PositionOf(application).offered) {
    service_->recorder.Record(Offered{application, inherited});
  }
  CountDelivery(application);
}

void Server::Begin(Connection& connection, const frame::Attach& attach, Share share,
                   std::optional<InstanceId> predecessor) {
  ++counters_.attachments;
  send_memory_.Divide(config_.send_memory, service_->associations.outbound_bytes(),
                      std::max<size_t>(ConfiguredApplications().size(), 1));
  connection.candidacy.reset();
  connection.attachment.emplace(*service_, config_, connection.application, attach, share, predecessor, send_memory_,
                                Line{outbox_, connection.id}, counters_);
}

}  // namespace hitless::mailbox
