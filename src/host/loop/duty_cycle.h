#pragma once

#include "base/event_log.h"
#include "base/time.h"
#include "host/loop/common_rest.h"
#include "host/loop/headroom.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// Keeps busy neighbours from making the loop's thread look dead, and reports its stalls.
//
// Once it has been kept off its core for a moment, or for many short ones, the thread runs in real time for a while.
// It then moves to another core as soon as it loses its own, and lends that to the workers that it waits for. It does
// not always, because the scheduler leaves other threads waiting behind a real-time one even when there are idle cores.
//
// A real-time thread that never sleeps is throttled for 50 ms in every second: the very stall that it was to avoid.
// So under overload this one rests for 7% of its time, in pieces too short to notice.
class DutyCycle {
 public:
  struct Counters {
    uint64_t turns = 0;
    uint64_t stalls = 0;
    Duration busy{};
    Duration longest_stall{};
    Headroom headroom;
  };

  // A stall as long as the `lease` closes the fence, and is a takeover if the backup heartbeat threads stall too.
  DutyCycle(int realtime_priority, Duration lease, EventLog& log);
  ~DutyCycle();

  // The thread, which had asked to wake by `due`, woke at `woke` and has worked until now. May sleep for a moment.
  void EndTurn(Instant due, Instant woke, Headroom::Work work);

  const Counters& counters() const { return counters_; }
  bool may_run_realtime() const { return priority_ > 0; }

 private:
  void NoteDelay(Duration overslept, Duration worked);
  void Reschedule(Instant now, Duration held_up);
  void Rest(Duration passed, Duration ran);
  void WatchRivals(Instant now);

  int priority_;  // zero if real time is not wanted, or not permitted
  const Duration lease_;
  EventLog& log_;
  bool realtime_ = false;
  Instant held_up_at_ = kLongAgo;
  Instant last_turn_;
  Instant reckoned_at_;
  Duration cpu_time_{};  // by then
  Duration rest_owed_{};
  FileDescriptor schedstat_;
  struct Sample {
    Instant at = kLongAgo;
    Duration ran{};
    Duration waited{};
  } sample_;  // the last one with this policy
  CommonRest common_rest_;
  Counters counters_;
};

}  // namespace hitless::host
