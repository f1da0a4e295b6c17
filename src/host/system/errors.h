#pragma once

#include <absl/status/status.h>

#include <cerrno>
#include <string>
#include <system_error>

namespace hitless::host {

// "cannot <doing>: <what the error means>"
inline absl::Status SystemError(const std::string& doing, int error = errno) {
  const bool refused = error == EPERM || error == EACCES;
  return {refused ? absl::StatusCode::kPermissionDenied : absl::StatusCode::kUnavailable,
          "cannot " + doing + ": " + std::generic_category().message(error)};
}

}  // namespace hitless::host
