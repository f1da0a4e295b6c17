#pragma once

#include <pthread.h>

#include "base/event_log.h"
#include "base/time.h"

namespace hitless::host {

// SCHED_FIFO, or back to the ordinary class if `priority` is 0. Threads that it starts do not inherit it.
bool SetRealtimePriority(pthread_t thread, int priority);

// Watches how the loop's thread spends its time, and reports stalls.
//
// The thread runs in real time, so that busy neighbours cannot make it look dead; but only while it leaves its core
// some rest. A real-time thread that never sleeps starves the kernel's own workers, and is then throttled for 50 ms in
// every second: the very stall that it was to avoid.
class DutyCycle {
 public:
  struct Counters {
    uint64_t turns = 0;
    uint64_t stalls = 0;
    Duration busy{};
    Duration longest_stall{};
  };

  DutyCycle(int realtime_priority, Duration stall_threshold, EventLog& log);

  // The thread, which had asked to wake by `due`, woke at `woke` and has worked until `now`.
  void OnTurn(Instant due, Instant woke, Instant now);

  const Counters& counters() const { return counters_; }
  bool realtime() const { return realtime_; }

 private:
  void Reschedule(double busy_share);

  int priority_;
  const Duration stall_threshold_;
  EventLog& log_;
  bool realtime_ = false;
  Instant last_turn_;
  Instant window_start_;
  Duration busy_before_window_{};
  Counters counters_;
};

}  // namespace hitless::host
