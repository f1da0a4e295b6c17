#pragma once

#include "host/daemon/daemon.h"

namespace hitless::host {

// The one way in which a command changes the pair's state. It runs `change` on the loop of a primary, and holds a reply
// of success until the change has passed the gate, as a SACK must. If that is not seen to happen, the reply says that
// the outcome is unknown. Not for the loop's thread. `change` may run after this has returned.
AdminReply ChangeSafely(Daemon& daemon, std::function<AdminReply(node::Node&)> change);

}  // namespace hitless::host
