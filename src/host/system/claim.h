#pragma once

#include <sys/types.h>

#include <atomic>

#include "base/time.h"

namespace hitless::host {

// A lock that nobody waits for. Its holder is an ordinary thread, which real-time ones can keep from its core. One of
// those can then raise it to the lowest real-time priority, until it lets go.
class Claim {
 public:
  // Returns false if another thread has it.
  bool Take();
  void Release();
  // For one thread only. It does nothing unless that runs in real time.
  void HurryIfOlderThan(Duration age);

  bool is_taken() const { return holder_ != kNobody; }

 private:
  static constexpr pid_t kNobody = 0;

  void EndHurry(pid_t thread);

  std::atomic<pid_t> holder_ = kNobody;
  std::atomic<Instant> taken_at_ = kLongAgo;
  std::atomic<pid_t> hurried_ = kNobody;
};

}  // namespace hitless::host
