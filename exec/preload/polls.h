#pragma once

#include <poll.h>

#include "preload/jumps.h"

namespace hitless::exec {

// As libc's poll, but quicker for many sockets.
int PollMany(pollfd* watches, nfds_t count, int timeout_ms, CallStart call);
// When a descriptor has been closed or replaced.
void ForgetPolled(int descriptor);

}  // namespace hitless::exec
