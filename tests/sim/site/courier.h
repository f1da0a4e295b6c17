#pragma once

#include "site/machine.h"

namespace hitless::sim {

// Carries one call of a machine's shelf over the management network, to whichever side's holder answers it. `on_reply`
// is called once, with nothing if neither does.
void CallPrimary(Machine& caller, Bytes message, std::function<void(Bytes)> on_reply);

}  // namespace hitless::sim
