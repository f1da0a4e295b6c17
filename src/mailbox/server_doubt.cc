// How the server treats messages that an application may have had from a spool: see CopiedMessages.

#include "mailbox/connection.h"
#include "mailbox/server.h"

namespace hitless::mailbox {

bool Server::IsWithheldFrom(const Connection& connection) {
  return service_->copied && service_->copied->AreWithheld(connection.application, connection.attachment->delivered());
}

// A library of any version dials again at once, keeps its ownership, and is welcomed with the new flags.
void Server::FlagCopiedMessages(Instant now) {
  if (service_->copied->RecordDoubts(service_->recorder)) AnnounceToAll();
  for (auto next = connections_.begin(); next != connections_.end();) {
    const Connection& connection = *(next++)->second;
    if (!connection.attachment || !connection.attachment->WouldLackFlags() || IsWithheldFrom(connection)) continue;
    outbox_.Close(connection.id);
    OnHungUp(now, connection.id);
  }
}

}  // namespace hitless::mailbox
