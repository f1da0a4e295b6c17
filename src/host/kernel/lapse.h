#pragma once

#include "pair/config.h"

namespace hitless::host::kernel {

// A lease that is renewed within this of its lapse costs no packets: the daemon keeps them back so long, and
// the fence still takes their mark.
inline constexpr Duration kBriefLapse = 100ms;
// A thread that has made no progress for so long is hung.
inline constexpr Duration kHungAfter = 2 * kBriefLapse;
using pair::kLeaseMargin;

}  // namespace hitless::host::kernel
