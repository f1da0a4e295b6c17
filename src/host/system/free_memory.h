#pragma once

#include <atomic>

#include "host/system/poller.h"

namespace hitless::host {

// Has the allocator keep what is freed while the load is heavy. Buffers then cause no page faults, and stay in whatever
// huge pages the host has given.
//
// It must not move memory into huge pages. MADV_COLLAPSE holds the process's memory map while it waits for every other
// core, and a real-time program can hold one up for a second. See journal/huge-pages.md.
class FreeMemory {
 public:
  // From any thread, with a count of the facts so far.
  void Note(uint64_t facts) { facts_.store(facts, std::memory_order_relaxed); }
  bool is_kept() const { return is_kept_; }

 private:
  Instant Review(Instant now);

  std::atomic<uint64_t> facts_ = 0;
  uint64_t facts_before_ = 0;  // the latest review
  Instant reviewed_at_ = kLongAgo;
  std::atomic<bool> is_kept_ = false;
  Poller poller_{"free-memory", {}, [this](Instant now) { return Review(now); }};
};

}  // namespace hitless::host
