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

constexpr int kWorkPerRest = 9;
constexpr Duration kRestOnCredit = 5ms;  // so a burst, or a takeover, runs at full speed
constexpr Duration kShortestRest = 100us;
constexpr Duration kLongestRest = 500us;
constexpr Duration kCostOfWaiting = 5us;  // spent in the kernel, not asleep

}  // namespace

DutyCycle::DutyCycle(int realtime_priority, Duration stall_threshold, EventLog& log)
    : realtime_(realtime_priority > 0 && SetRealtimePriority(pthread_self(), realtime_priority)),
      stall_threshold_(stall_threshold),
      log_(log),
      last_turn_(Now()) {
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
  if (realtime_) Rest(woke - previous - kCostOfWaiting, now - woke);
}

void DutyCycle::NoteDelay(Duration overslept, Duration worked) {
  counters_.longest_stall = std::max(counters_.longest_stall, overslept + worked);
  if (overslept + worked < stall_threshold_) return;
  ++counters_.stalls;
  log_.Write(Severity::kWarning, "stalled",
             fmt::format("The loop woke {:.1f} ms late and then took {:.1f} ms over one turn.", Milliseconds(overslept),
                         Milliseconds(worked)));
}

// The rest is paid off as part of the next turn's sleep.
void DutyCycle::Rest(Duration slept, Duration worked) {
  rest_owed_ = std::clamp(rest_owed_ + worked / kWorkPerRest - slept, 0ns, kRestOnCredit + kLongestRest);
  if (rest_owed_ >= kRestOnCredit + kShortestRest) std::this_thread::sleep_for(rest_owed_ - kRestOnCredit);
}

}  // namespace hitless::host
