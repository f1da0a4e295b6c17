#pragma once

#include "sidecar/filter.h"
#include "sidecar/poller.h"

namespace hitless::exec {

// Decides on the program's system calls that have passed by the preloaded library.
class Fence {
 public:
  explicit Fence(Poller& poller) : poller_(poller) {}

  void Confine() const { filter_.Install(); }  // in the child that is to become the program
  void OnStarted();
  // Returns false if the program must be ended, since it has asked the kernel for an SCTP socket.
  bool OnCalls();

 private:
  Poller& poller_;
  Filter filter_;
};

}  // namespace hitless::exec
