#pragma once

#include <sys/uio.h>

namespace hitless::exec {

// Whether the sidecar's fence is known to let a write to this descriptor pass at once. Otherwise the write is left to
// the seccomp filter, which stops it for the sidecar to decide.
bool PassesFence(int descriptor);
// Hands the sidecar a write that its fence would hold as standard error. Returns the size, or -1 if it has not.
ssize_t PostToLog(int descriptor, const iovec* pieces, int count);

}  // namespace hitless::exec
