// How the server treats applications that keep a table, or whose workers send on each other's associations.
#include "mailbox/connection.h"
#include "mailbox/server.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

size_t TableChargeOf(const Store& store, const std::string& application) {
  const Table* const table = store.FindTable(application);
  return table != nullptr ? table->charge() : 0;
}

}  // namespace

// Workers divide what is free, so that together they keep to the limit.
std::optional<uint64_t> Server::TableRoomOf(const std::string& application) const {
  if (!service_) return std::nullopt;
  const size_t limit = config_.TableMemoryOf(application);
  const size_t room = limit - std::min(limit, TableChargeOf(service_->store, application));
  return room / std::max<size_t>(service_->store.PositionOf(application).seats.size(), 1);
}

// The library keeps to what the last Role said, but that may no longer hold. It would repeat a refused commit for ever.
// A deposition drops the commit instead, and the library then knows better.
std::optional<frame::Refusal> Server::OnRelayCommit(Connection& connection, const frame::RelayCommit& commit,
                                                    const Requests::Sends& sends) {
  if (!connection.attachment) return std::nullopt;
  const ChangesMeasured changes(commit.changes);
  if (!changes.are_sound || changes.count > kMaxChangesInCommit)
    return frame::Refusal{frame::Fault::kMalformed, "a commit's changes are cut short, too large or too many"};
  const size_t charge = TableChargeOf(service_->store, connection.application) + changes.charge;
  const bool fits = changes.charge == 0 || charge <= 2 * config_.TableMemoryOf(connection.application);
  const bool is_repeat = commit.first <= connection.attachment->last_request();
  const Table* const table = service_->store.FindTable(connection.application);
  const bool is_stale = commit.based_on && table != nullptr &&
                        table->WouldUndo(commit.changes, *commit.based_on, connection.attachment->share().seat);
  if (is_repeat || (fits && !is_stale)) return connection.attachment->requests().Execute(commit, sends);
  Depose(connection, Ending::kAsked);
  Announce(connection);
  return std::nullopt;
}

frame::RelayedQueue Server::DescribeQueue(const std::string& application, AssociationId id) const {
  const Mailbox* const mailbox = service_->store.Find(application);
  frame::RelayedQueue queue{.association = id, .has_notices = mailbox != nullptr && mailbox->HasFailedRelayedSends(id)};
  const auto sending = service_->associations.SendingOf(id);
  if (!sending || sending->application != application) return queue;
  const sctp::Tcb& tcb = *service_->associations.table().Find(id);
  queue.first_unconfirmed = tcb.outbound.position().acknowledged.next();
  queue.end = tcb.outbound.position().next;
  queue.queued = sending->queued;
  queue.buffer = sending->buffer;
  queue.peer = tcb.addresses.list.front().ip;
  return queue;
}

}  // namespace hitless::mailbox
