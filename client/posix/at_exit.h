#pragma once

#include <functional>

namespace hitless::client {

// Runs a task if the process that made this object exits with the status 0 while the object lives.
// A forked child does not run it. A signal's handler may, so the task must take no lock.
class AtExit {
 public:
  explicit AtExit(std::function<void()> task);
  AtExit(const AtExit&) = delete;
  AtExit& operator=(const AtExit&) = delete;
  ~AtExit();
};

}  // namespace hitless::client
