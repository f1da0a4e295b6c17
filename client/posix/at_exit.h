#pragma once

#include <functional>

namespace hitless::client {

// Runs a task if the process that made this object calls `exit` while the object lives. A forked child does not run it.
class AtExit {
 public:
  explicit AtExit(std::function<void()> task);
  AtExit(const AtExit&) = delete;
  AtExit& operator=(const AtExit&) = delete;
  ~AtExit();
};

}  // namespace hitless::client
