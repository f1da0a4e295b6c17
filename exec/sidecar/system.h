#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <utility>

#include "base/time.h"
#include "posix/descriptor.h"

namespace hitless::exec {

using client::Descriptor;

inline Instant Now() { return Instant(std::chrono::steady_clock::now().time_since_epoch()); }

// One line on standard error, which the program shares.
template <typename... Arguments>
void Log(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string line = "hitless exec: " + fmt::format(format, std::forward<Arguments>(arguments)...) + "\n";
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace hitless::exec
