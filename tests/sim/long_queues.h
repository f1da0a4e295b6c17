#pragma once

#include "known_stalls.h"

namespace hitless::sim {

// Histories in which a crowd of associations holds much, and lets go of it all at once. No turn may outlast its budget,
// and a bystander with short timers must keep its association, though the gateways' cores are slow.
std::map<std::string, KnownStall> LongQueues();

}  // namespace hitless::sim
