#pragma once

#include "base/time.h"

namespace hitless::host {

// CLOCK_MONOTONIC, which is also what the kernel's fence reads.
inline Instant Now() { return Instant(std::chrono::steady_clock::now().time_since_epoch()); }

// By how much that clock is ahead of the one that BPF programs read, in a time namespace.
Duration MonotonicClockOffset();

}  // namespace hitless::host
