#pragma once

namespace hitless::exec {

// Whether the sidecar's fence is known to let a write to this descriptor pass at once. Otherwise the write is left to
// the seccomp filter, which stops it for the sidecar to decide.
bool PassesFence(int descriptor);

}  // namespace hitless::exec
