#pragma once

#include "host/admin/server.h"
#include "host/daemon/daemon.h"

namespace hitless::host {

// What `hitless mailbox` asks of the primary. Each takes a page of messages at most, so that none holds up the loop.
void AddMailboxCommands(AdminServer& server, Daemon& daemon);

}  // namespace hitless::host
