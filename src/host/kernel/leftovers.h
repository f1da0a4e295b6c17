#pragma once

#include <absl/status/status.h>

#include "base/event_log.h"
#include "host/kernel/config.h"

// A fence and its rules outlive their process, on purpose. Those of a run under another name would never be replaced,
// and would stay closed on our addresses for ever.
namespace hitless::host::kernel {

// Removes the fence and the rules of every other pair or side that guard one of our service addresses, and our own
// fence from interfaces that we no longer use. No gateway with those addresses may be running.
absl::Status RemoveStaleFences(const Config& config, EventLog& log);

// The tables of other pairs that guard one of our service addresses. None, if we may not look.
std::vector<std::string> TablesOfOtherPairs(const Config& config);

// Gives the neighbour timers of our interfaces Linux's defaults again, unless somebody else has changed them since.
void RestoreInterfaces(const Config& config);

}  // namespace hitless::host::kernel
