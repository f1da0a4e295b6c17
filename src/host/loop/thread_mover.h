#pragma once

#include <sched.h>
#include <unistd.h>

#include <atomic>

namespace hitless::host {

// Moves one thread to another core, and leaves it free to run on all that it could before.
//
// The thread does not go by itself, since it would be stuck there if a higher priority had taken that core. It is
// fetched by any other thread that finds itself running there.
class ThreadMover {
 public:
  // For the thread that is to move. It replaces an earlier wish that nobody has met.
  void Wish(int core) {
    thread_ = gettid();
    wished_ = core;
  }

  // For the others. The thread may take the caller's core at once, and the caller then finishes on another.
  void FetchIfWishedHere() {
    int core = wished_;
    if (core == kNone || core != sched_getcpu() || is_moving_.exchange(true)) return;
    cpu_set_t allowed{}, here{};
    CPU_SET(core, &here);
    const pid_t thread = thread_;
    if (wished_.compare_exchange_strong(core, kNone) && sched_getaffinity(thread, sizeof allowed, &allowed) == 0 &&
        CPU_ISSET(core, &allowed)) {
      sched_setaffinity(thread, sizeof here, &here);
      sched_setaffinity(thread, sizeof allowed, &allowed);
    }
    is_moving_ = false;
  }

 private:
  static constexpr int kNone = -1;

  std::atomic<pid_t> thread_ = 0;
  std::atomic<int> wished_ = kNone;
  std::atomic<bool> is_moving_ = false;
};

}  // namespace hitless::host
