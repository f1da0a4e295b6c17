#pragma once

#include "host/daemon/daemon.h"

namespace hitless::host {

// What the operator may ask of a running daemon.
void AddRoutes(AdminServer& server, Daemon& daemon);

}  // namespace hitless::host
