#pragma once

#include <absl/status/status.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace hitless::host {

// Starts a program in a process group of its own, with none of our signal settings, and none of our sockets but
// `input`.
absl::Status Spawn(const std::string& program, std::vector<std::string> command, std::optional<int> input,
                   pid_t& child);

// Runs a program and waits for it; at `limit` it is killed, with its children. What it prints goes to our stderr.
absl::Status RunCommand(std::vector<std::string> command, Duration limit);
// With a limit that may shrink meanwhile.
absl::Status RunCommand(std::vector<std::string> command, const std::function<Duration()>& limit);

}  // namespace hitless::host
