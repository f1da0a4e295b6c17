#include "host/loop/duty_cycle.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

constexpr Duration kWindow = 50ms;
constexpr double kLeaveRealtimeAbove = 0.85;
constexpr double kResumeRealtimeBelow = 0.7;
constexpr int kNicenessWhenBusy = -10;  // nine times an ordinary thread's share

}  // namespace

bool SetRealtimePriority(pthread_t thread, int priority) {
  const sched_param parameters = {.sched_priority = priority};
  return pthread_setschedparam(thread, (priority > 0 ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK, &parameters) ==
         0;
}

DutyCycle::DutyCycle(int realtime_priority, Duration stall_threshold, EventLog& log)
    : priority_(realtime_priority),
      stall_threshold_(stall_threshold),
      log_(log),
      last_turn_(Now()),
      window_start_(last_turn_) {
  prctl(PR_SET_TIMERSLACK, Duration(1us).count());
  if (priority_ == 0) return;
  setpriority(PRIO_PROCESS, 0, kNicenessWhenBusy);  // On Linux this is the calling thread's alone.
  realtime_ = SetRealtimePriority(pthread_self(), priority_);
  if (realtime_) return;
  priority_ = 0;
  log_.Write(Severity::kWarning, "not_realtime",
             "Real-time scheduling is not permitted, so a busy neighbour could cause a needless takeover; grant "
             "CAP_SYS_NICE.");
}

void DutyCycle::OnTurn(Instant due, Instant woke, Instant now) {
  ++counters_.turns;
  counters_.busy += now - woke;
  const Duration overslept = woke - std::clamp(due, std::exchange(last_turn_, now), woke);
  const Duration stall = overslept + (now - woke);
  counters_.longest_stall = std::max(counters_.longest_stall, stall);
  if (stall >= stall_threshold_) {
    ++counters_.stalls;
    log_.Write(Severity::kWarning, "stalled",
               fmt::format("The loop woke {:.1f} ms late and then took {:.1f} ms over one turn.",
                           Milliseconds(overslept), Milliseconds(now - woke)));
  }
  if (now - window_start_ < kWindow) return;
  const Duration busy = counters_.busy - std::exchange(busy_before_window_, counters_.busy);
  Reschedule(Milliseconds(busy) / Milliseconds(now - std::exchange(window_start_, now)));
}

void DutyCycle::Reschedule(double busy_share) {
  const bool wanted = priority_ > 0 && busy_share < (realtime_ ? kLeaveRealtimeAbove : kResumeRealtimeBelow);
  if (wanted != realtime_ && SetRealtimePriority(pthread_self(), wanted ? priority_ : 0)) realtime_ = wanted;
}

}  // namespace hitless::host
