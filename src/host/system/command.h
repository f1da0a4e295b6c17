#pragma once

#include <absl/status/status.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace hitless::host {

// Whether there is such a program, at that path or on the PATH.
bool CanRun(const std::string& program);

// Starts a program in a process group of its own, with none of our signal settings, and none of our sockets but
// `input`. Both of its outputs go to `output`.
absl::Status Spawn(const std::string& program, std::vector<std::string> command, std::optional<int> input, int output,
                   pid_t& child);

// Runs a program and waits for it. At the limit, which may shrink meanwhile, it is killed with its children.
// A service passes an OutputRelay's descriptor as `output`, since its own standard error may be stuck.
absl::Status RunCommand(std::vector<std::string> command, int output, const std::function<Duration()>& limit);
// For the operator's commands: what it prints goes to our standard error.
absl::Status RunCommand(std::vector<std::string> command, Duration limit);

}  // namespace hitless::host
