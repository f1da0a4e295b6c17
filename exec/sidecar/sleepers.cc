#include "sidecar/sleepers.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace hitless::exec {
namespace {

// A thread that does not come back for so long has found another way to be idle, as one that sends heartbeats has.
constexpr Duration kBecomesHabitAfter = 10s;

}  // namespace

// proc(5): the call's number, and its arguments in hexadecimal.
std::optional<Sleepers::Wait> Sleepers::Parse(std::string_view line) {
  constexpr ptrdiff_t kPrefix = sizeof " 0x" - 1;
  const char* const end = line.data() + line.size();
  long number = -1;
  const char* next = std::from_chars(line.data(), end, number).ptr;
  if (number < 0) return std::nullopt;
  std::array<uint64_t, 6> arguments{};
  for (uint64_t& argument : arguments) {
    if (end - next > kPrefix) next = std::from_chars(next + kPrefix, end, argument, 16).ptr;
  }
  const auto of_poll = [](uint64_t descriptors, bool has_deadline) {
    return !has_deadline ? Wait::kForInput : descriptors == 0 ? Wait::kForTime : Wait::kWithDeadline;
  };
  switch (number) {
    case SYS_futex:
      return arguments[3] != 0 ? Wait::kWithDeadline : Wait::kForThread;
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
      return Wait::kForTime;
    case SYS_ppoll:
      return of_poll(arguments[1], arguments[2] != 0);
#ifdef SYS_poll
    case SYS_poll:
      return of_poll(arguments[1], static_cast<int>(arguments[2]) >= 0);
    case SYS_select:
#endif
    case SYS_pselect6:
      return of_poll(arguments[0], arguments[4] != 0);
#ifdef SYS_epoll_wait
    case SYS_epoll_wait:
#endif
    case SYS_epoll_pwait:
      return of_poll(1, static_cast<int>(arguments[3]) >= 0);
    case SYS_epoll_pwait2:
      return of_poll(1, arguments[3] != 0);
    case SYS_restart_syscall:  // some wait that a stop has interrupted
      return std::nullopt;
    default:
      return Wait::kForInput;
  }
}

Sleepers::Finding Sleepers::LookAt(Instant now, Thread& thread, Moment moment) {
  std::array<char, 256> line{};
  const ssize_t size = pread(thread.call.get(), line.data(), line.size() - 1, 0);
  const std::optional<Wait> wait = Parse({line.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))});
  // A thread that is blocked outside any call, as by a page fault, is not idle either.
  if (std::string_view(line.data()).starts_with("running") || line.front() == '-') return Finding::kRunner;
  if (!wait || (moment == Moment::kStartUp && wait == Wait::kForInput)) return Finding::kIdle;
  const bool is_habit = thread.sleeps_since <= now - kBecomesHabitAfter && wait > thread.idle_in;
  if (moment < Moment::kAtRest || is_habit || (moment == Moment::kAtRest && wait < thread.idle_in)) {
    thread.idle_in = *wait;
  }
  thread.sleeps_since = wait > thread.idle_in ? std::min(thread.sleeps_since, now) : kNever;
  return wait > thread.idle_in ? Finding::kSleeper : Finding::kIdle;
}

Sleepers::Finding Sleepers::Look(Instant now, const std::vector<pid_t>& threads, Moment moment) {
  Finding finding = Finding::kIdle;
  std::map<pid_t, Thread> known = std::exchange(threads_, {});
  for (const pid_t id : threads) {
    if (!threads_.insert(known.extract(id)).inserted) {
      threads_[id].call = Descriptor(open(fmt::format("/proc/{}/syscall", id).c_str(), O_RDONLY | O_CLOEXEC));
    }
    finding = std::max(finding, LookAt(now, threads_[id], moment));
  }
  return finding;
}

}  // namespace hitless::exec
