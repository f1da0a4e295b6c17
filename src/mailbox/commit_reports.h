#pragma once

#include "mailbox/connections.h"
#include "mailbox/service.h"

namespace hitless::mailbox {

// Tells the reader of a spool what one more instance of its application has committed in that lineage.
std::optional<frame::Refusal> PassOnReport(const Connections& connections, const Connection& asker,
                                           const frame::AskCommits& question, Outbox& outbox);

// Adds the claims that the other instances of its application have to the spools in question. `position` is null unless
// this node serves.
frame::AskKept WithClaims(const Connections& connections, const Position* position, const Connection& asker,
                          frame::AskKept question);

}  // namespace hitless::mailbox
