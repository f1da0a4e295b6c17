#pragma once

#include "base/time.h"

namespace hitless::host::kernel {

// A lease that is renewed within this of its lapse costs no packets: the daemon keeps them back so long, and
// the fence still takes their mark. It is less than the loop takes to call a thread hung.
inline constexpr Duration kBriefLapse = 100ms;
// No packet is given to the kernel in the last moment of a lease, as the fence might have closed before it got there.
inline constexpr Duration kLeaseMargin = 2ms;

}  // namespace hitless::host::kernel
