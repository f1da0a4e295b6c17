#pragma once

#include "mailbox/connections.h"
#include "mailbox/service.h"

namespace hitless::mailbox {

// Tells the reader of a spool what one more instance of its application has committed in that lineage.
std::optional<frame::Refusal> PassOnReport(const Connections& connections, const Connection& asker,
                                           const frame::AskCommits& question, Outbox& outbox);

}  // namespace hitless::mailbox
