#pragma once

#include <string>

namespace hitless::exec {

// Says why the preloaded library could not serve the program that `execvp` would run for this name. Empty if it could,
// or if the file does not show that: the fence refuses such a program when it opens a socket.
std::string WhyOutOfReach(const std::string& name);

}  // namespace hitless::exec
