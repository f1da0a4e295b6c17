#pragma once

#include "judge/evidence/run.h"

namespace hitless::judge {

// The last moment at which the workload destroyed every copy of the gateway's state; Time::min() if it never did.
Time LastDestruction(const Run& run);

}  // namespace hitless::judge
