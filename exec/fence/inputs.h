#pragma once

#include <set>

namespace hitless::exec {

// The descriptors from which the program will inherit input that outlives it: pipes, sockets and files, but no
// terminal. To take the next of that input shows a successor that the earlier sends have returned.
const std::set<int>& InheritedInputs();

}  // namespace hitless::exec
