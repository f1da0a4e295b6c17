#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <utility>

#include "base/time.h"
#include "fence/standard_error.h"
#include "posix/descriptor.h"

namespace hitless::exec {

using client::Descriptor;

inline Instant Now() { return Instant(std::chrono::steady_clock::now().time_since_epoch()); }

// One line on standard error, which the program shares. It never waits.
template <typename... Arguments>
void Log(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  PrintOrDrop("hitless exec: " + fmt::format(format, std::forward<Arguments>(arguments)...) + "\n");
}

}  // namespace hitless::exec
