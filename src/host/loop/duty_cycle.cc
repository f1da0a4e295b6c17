#include "host/loop/duty_cycle.h"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "host/system/clock.h"
#include "host/system/process.h"

namespace hitless::host {
namespace {

constexpr int kRestPercent = 7;
constexpr Duration kReckonEvery = 2ms;
constexpr Duration kRestOnCredit = 5ms;  // so a burst, or a takeover, runs at full speed
constexpr Duration kLongestRest = 500us;

// Timing the turns would miss what the kernel spends on putting the thread to sleep and waking it.
Duration ThreadCpuTime() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

DutyCycle::DutyCycle(int realtime_priority, Duration stall_threshold, EventLog& log)
    : realtime_(realtime_priority > 0 && SetRealtimePriority(pthread_self(), realtime_priority)),
      stall_threshold_(stall_threshold),
      log_(log),
      last_turn_(Now()),
 reckoned_at_(last_turn_),
 cpu_time_(ThreadCpuTime()) {
  prctl(PR_SET_TIMERSLACK, Duration(1us).count());
  if (realtime_priority > 0 && !realtime_) {
    log_.Write(Severity::kWarning, "not_realtime",
               "Real-time scheduling is not permitted, so a busy neighbour could cause a needless takeover; grant "
               "CAP_SYS_NICE.");
  }
}

DutyCycle::~DutyCycle() { SetRealtimePriority(pthread_self(), 0); }

void DutyCycle::EndTurn(Instant due, Instant woke) {
  const Instant now = Now();
  const Instant previous = std::exchange(last_turn_, now);
  ++counters_.turns;
  counters_.busy += now - woke;
  NoteDelay(woke - std::clamp(due, previous, woke), now - woke);
  if (realtime_ && now - reckoned_at_ >= kReckonEvery) Rest(now);
}

void DutyCycle::NoteDelay(Duration overslept, Duration worked) {
  counters_.longest_stall = std::max(counters_.longest_stall, overslept + worked);
  if (overslept + worked < stall_threshold_) return;
  ++counters_.stalls;
  log_.Write(Severity::kWarning, "stalled",
             fmt::format("The loop woke {:.1f} ms late and then took {:.1f} ms over one turn.", Milliseconds(overslept),
                         Milliseconds(worked)));
}

// The next reckoning sees this rest, and takes it off the debt.
void DutyCycle::Rest(Instant now) {
  const Duration passed = now - std::exchange(reckoned_at_, now);
  const Duration before = std::exchange(cpu_time_, ThreadCpuTime());
  const Duration rested = passed - (cpu_time_ - before);
  rest_owed_ = std::clamp(rest_owed_ + passed * kRestPercent / 100 - rested, 0ns, kRestOnCredit + kLongestRest);
  std::this_thread::sleep_for(rest_owed_ - kRestOnCredit);
}

}  // namespace hitless::host
