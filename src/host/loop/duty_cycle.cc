#include "host/loop/duty_cycle.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <thread>
#include <utility>

#include "host/system/clock.h"
#include "host/system/process.h"

namespace hitless::host {
namespace {

constexpr Duration kRealtimeFor = 10s;
// For a core. Our own workers keep the loop waiting for half of that at most.
constexpr int kMostWaitPercent = 12;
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

DutyCycle::DutyCycle(int realtime_priority, Duration lease, EventLog& log)
    : priority_(realtime_priority),
      lease_(lease),
      log_(log),
      last_turn_(Now()),
      reckoned_at_(last_turn_),
      cpu_time_(ThreadCpuTime()),
      schedstat_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {
  prctl(PR_SET_TIMERSLACK, Duration(1us).count());
  if (priority_ == 0 || (SetRealtimePriority(pthread_self(), priority_) && SetRealtimePriority(pthread_self(), 0))) {
    return;
  }
  priority_ = 0;
  log_.Write(Severity::kWarning, "not_realtime",
             "Real-time scheduling is not permitted, so a busy neighbour could cause a needless takeover; grant "
             "CAP_SYS_NICE.");
}

DutyCycle::~DutyCycle() {
  if (realtime_) SetRealtimePriority(pthread_self(), 0);
}

void DutyCycle::EndTurn(Instant due, Instant woke, Headroom::Work work) {
  const Instant now = Now();
  const Duration overslept = woke - std::clamp(due, std::exchange(last_turn_, now), woke);
  const Duration worked = now - woke;
  ++counters_.turns;
  counters_.busy += worked;
  counters_.headroom.OnTurn(now, worked, work);
  NoteDelay(overslept, worked);
  if (priority_ > 0) WatchRivals(now);
  if (const Duration rest = common_rest_.RestAt(now); rest > 0s) {
    std::this_thread::sleep_for(rest);
    last_turn_ += rest;
  }
  if (priority_ == 0 || now - reckoned_at_ < kReckonEvery) return;

  const Duration passed = now - std::exchange(reckoned_at_, now);
  const Duration before = std::exchange(cpu_time_, ThreadCpuTime());
  const Duration ran = cpu_time_ - before;
  Reschedule(now, overslept + std::max(worked - ran, 0ns));
  if (realtime_) Rest(passed, ran);
}

// In real time, only another real-time thread can keep this one waiting.
void DutyCycle::WatchRivals(Instant now) {
  if (now < sample_.at + CommonRest::kInterval) return;
  std::array<char, 128> text{};
  int64_t ran_ns = 0, waited_ns = 0;
  if (pread(schedstat_.get(), text.data(), text.size() - 1, 0) > 0)
    std::istringstream(text.data()) >> ran_ns >> waited_ns;
  const Sample before = std::exchange(sample_, {now, ran_ns * 1ns, waited_ns * 1ns});
  if (now > before.at + 2 * CommonRest::kInterval) return;
  const Duration passed = now - before.at, waited = sample_.waited - before.waited;
  if (realtime_) return common_rest_.Note(now, passed, sample_.ran - before.ran, waited);
  if (waited > passed * kMostWaitPercent / 100) held_up_at_ = now;
}

void DutyCycle::NoteDelay(Duration overslept, Duration worked) {
  counters_.longest_stall = std::max(counters_.longest_stall, overslept + worked);
  if (overslept + worked < lease_ / 2) return;
  ++counters_.stalls;
  log_.Write(Severity::kWarning, "stalled",
             fmt::format("The loop woke {:.1f} ms late and then took {:.1f} ms over one turn.", Milliseconds(overslept),
                         Milliseconds(worked)));
}

void DutyCycle::Reschedule(Instant now, Duration held_up) {
  if (held_up >= lease_ / 2) held_up_at_ = now;
  const bool wanted = now - held_up_at_ < kRealtimeFor;
  if (wanted == realtime_ || !SetRealtimePriority(pthread_self(), wanted ? priority_ : 0)) return;
  realtime_ = wanted;
  sample_ = {};
}

// The next reckoning sees this rest, and takes it off the debt.
void DutyCycle::Rest(Duration passed, Duration ran) {
  rest_owed_ = std::clamp(rest_owed_ + passed * kRestPercent / 100 - (passed - ran), 0ns, kRestOnCredit + kLongestRest);
  std::this_thread::sleep_for(rest_owed_ - kRestOnCredit);
}

}  // namespace hitless::host
