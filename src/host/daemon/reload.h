#pragma once

#include "host/daemon/daemon.h"

namespace hitless::host {

// Reads the daemon's file again, and returns the parts that changed. It changes nothing if the file is wrong, or if
// any change in it needs a restart. For one thread at a time, and not the loop's.
absl::StatusOr<std::vector<std::string>> Reload(Daemon& daemon);

}  // namespace hitless::host
