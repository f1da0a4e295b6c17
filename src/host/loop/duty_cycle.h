#pragma once

#include "base/event_log.h"
#include "base/time.h"

namespace hitless::host {

// Runs the loop's thread in real time, so that busy neighbours cannot make it look dead, and reports its stalls.
//
// A real-time thread that never sleeps starves the kernel's own workers, and is then throttled for 50 ms in every
// second: the very stall that it was to avoid. So under overload this one rests for 7% of its time, in pieces
// too short to notice.
class DutyCycle {
 public:
  struct Counters {
    uint64_t turns = 0;
    uint64_t stalls = 0;
    Duration busy{};
    Duration longest_stall{};
  };

  DutyCycle(int realtime_priority, Duration stall_threshold, EventLog& log);
  ~DutyCycle();

  // The thread, which had asked to wake by `due`, woke at `woke` and has worked until now. May sleep for a moment.
  void EndTurn(Instant due, Instant woke);

  const Counters& counters() const { return counters_; }
  bool realtime() const { return realtime_; }

 private:
  void NoteDelay(Duration overslept, Duration worked);
  void Rest(Instant now);

  const bool realtime_;
  const Duration stall_threshold_;
  EventLog& log_;
  Instant last_turn_;
  Instant reckoned_at_;
  Duration cpu_time_{};  // by then
  Duration rest_owed_{};
  Counters counters_;
};

}  // namespace hitless::host
