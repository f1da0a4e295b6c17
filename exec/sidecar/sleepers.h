#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "sidecar/system.h"

namespace hitless::exec {

// Finds the threads that sleep over a message which another thread has read, or which they have put on a timer.
//
// Each thread has a kind of wait in which it is idle. One that is in a kind further down this list has something to do.
class Sleepers {
 public:
  enum class Wait {
    kForThread,  // a futex
    kForInput,
    kWithDeadline,  // either of those
    kForTime,
  };
  enum class Moment {
    kIdle,     // The program has had no message yet.
    kStartUp,  // the same, but it may be waiting for the sidecar
    kAtRest,
    kAny,
  };

  enum class Finding { kIdle, kRunner, kSleeper };  // Of several threads, the last of these counts.

  // From a line of /proc/PID/syscall. Nothing if the thread runs.
  static std::optional<Wait> Parse(std::string_view line);

  Finding Look(Instant now, const std::vector<pid_t>& threads, Moment moment);

 private:
  struct Thread {
    Descriptor call;
    Wait idle_in = Wait::kWithDeadline;
    Instant sleeps_since = kNever;
  };

  static Finding LookAt(Instant now, Thread& thread, Moment moment);

  std::map<pid_t, Thread> threads_;
};

}  // namespace hitless::exec
