#pragma once

#include <poll.h>

namespace hitless::exec {

// As libc's poll, but quicker for many sockets.
int PollMany(pollfd* watches, nfds_t count, int timeout_ms);
// When a descriptor has been closed or replaced.
void ForgetPolled(int descriptor);

}  // namespace hitless::exec
