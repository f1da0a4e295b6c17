#pragma once

#include <atomic>
#include <set>

#include "host/system/poller.h"

namespace hitless::host {

// Moves the densely used parts of the process's memory into huge pages, from a thread of its own. With thousands of
// associations, nearly every packet would otherwise miss the TLB several times.
//
// To ask for huge pages in advance would make the loop wait while the kernel finds and clears one, and would fill
// sparse memory. See journal/packet-path.md.
class HugePages {
 public:
  static bool AreAllowed();
  // From any thread. A move holds up whoever touches that memory, so it is made only where it pays.
  void set_wanted(bool wanted) { wanted_.store(wanted, std::memory_order_relaxed); }

 private:
  Instant Step(Instant now);

  std::atomic<bool> wanted_ = false;
  std::vector<uintptr_t> unvisited_;  // in this pass, the addresses at which a huge page could lie
  std::set<uintptr_t> tried_;
  Poller poller_{"huge-pages", {}, [this](Instant now) { return Step(now); }};
};

}  // namespace hitless::host
