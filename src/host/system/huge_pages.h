#pragma once

#include <atomic>
#include <set>

#include "host/system/poller.h"

namespace hitless::host {

// Moves the densely used parts of the process's memory into huge pages, from a thread of its own. With thousands of
// associations, nearly every packet would otherwise miss the TLB several times. Under a heavy load the allocator
// also keeps what is freed, so that buffers stay in huge pages too.
//
// To ask for huge pages in advance would make the loop wait while the kernel finds and clears one, and would fill
// sparse memory. See journal/huge-pages.md.
class HugePages {
 public:
  static constexpr size_t kManyAssociations = 5000;

  static bool AreAllowed();
  // From any thread, with a count of the facts so far. A move holds up whoever touches that memory, so it is made only
  // where it pays.
  void Note(size_t associations, uint64_t facts) {
    associations_.store(associations, std::memory_order_relaxed);
    facts_.store(facts, std::memory_order_relaxed);
  }

 private:
  Instant Step(Instant now);
  void Review(Instant now);
  bool IsWorthMoving(uintptr_t place);

  std::atomic<size_t> associations_ = 0;
  std::atomic<uint64_t> facts_ = 0;
  uint64_t facts_before_ = 0;  // the latest review
  Instant reviewed_at_ = kLongAgo;
  bool keeps_free_memory_ = false;
  std::vector<uintptr_t> unvisited_;  // in this pass, the addresses at which a huge page could lie
  std::set<uintptr_t> tried_;
  std::set<uintptr_t> filled_;  // They were moved though they had wide gaps.
  Poller poller_{"huge-pages", {}, [this](Instant now) { return Step(now); }};
};

}  // namespace hitless::host
