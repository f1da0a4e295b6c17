#pragma once

#include <sys/eventfd.h>

#include <cerrno>
#include <system_error>

#include "host/system/file_descriptor.h"

namespace hitless::host {

// An eventfd that wakes a thread. Like that thread's own start, it throws if the system has none to spare. Whoever
// starts a thread while the gateway serves must catch that, and fail only its own request.
inline FileDescriptor NewBell(int flags = 0) {
  FileDescriptor bell(eventfd(0, flags | EFD_CLOEXEC));
  if (!bell.valid()) throw std::system_error(errno, std::generic_category(), "eventfd");
  return bell;
}

}  // namespace hitless::host
