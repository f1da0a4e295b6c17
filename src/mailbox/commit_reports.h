#pragma once

#include "mailbox/connection.h"
#include "mailbox/service.h"

namespace hitless::mailbox {

// Tells the reader of a spool what one more instance of its application has committed in that lineage.
std::optional<frame::Refusal> PassOnReport(const std::map<ConnectionId, std::unique_ptr<Connection>>& connections,
                                           const Connection& asker, const frame::AskCommits& question, Outbox& outbox);

}  // namespace hitless::mailbox
