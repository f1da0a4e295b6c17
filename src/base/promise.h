#pragma once

#include "base/time.h"

namespace hitless {

// The longest that any one failure may stall a message. Limits that must fit into it are derived from it.
inline constexpr Duration kPromisedStall = 3s;

}  // namespace hitless
