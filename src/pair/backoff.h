#pragma once

#include <algorithm>

#include "base/time.h"

namespace hitless::pair {

// The next pause before a follower that has failed again is given another try.
inline Duration Doubled(Duration pause) { return std::clamp<Duration>(2 * pause, 500ms, 30s); }

}  // namespace hitless::pair
