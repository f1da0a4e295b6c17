#pragma once

#include "host/config/settings.h"
#include "host/daemon/daemon.h"

namespace hitless::host {

struct Reloaded {
  std::vector<std::string> changed;
  Settings settings;
  bool logs_in = false;  // The arbiter has answered with the credentials that the files have now.
};

// Reads the daemon's file again. It changes nothing if the file is wrong, or if
// any change in it needs a restart. For one thread at a time, and not the loop's.
absl::StatusOr<Reloaded> Reload(Daemon& daemon, bool dry_run = false);

}  // namespace hitless::host
