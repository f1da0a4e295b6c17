#pragma once

#include <sched.h>

#include <algorithm>
#include <chrono>
#include <optional>

namespace hitless::exec {

// Polls briefly for another process's reply, or for its next call, before the caller goes to sleep.
//
// A successor makes thousands of calls in a row, and on a virtual machine two wake-ups cost more than such a call. But
// a spin only delays a process that needs this same core, so several failures in a row suspend it, for longer each
// time, and with few cores there is none. See journal/exec-succession-at-scale.md.
class Spinner {
 public:
  // Returns whether `has_come` has become true. It may not be asked at all.
  bool Until(const auto& has_come) {
    if (!HasCores()) return false;
    if (skips_ != 0) {
      --skips_;
      return false;
    }
    for (const Clock::time_point end = Clock::now() + kLongest; Clock::now() < end;) {
      if (!has_come()) continue;
      if (Clock::now() < end) failures_ = 0;  // Otherwise this thread may have had to give up its core first.
      return true;
    }
    failures_ = std::min(failures_ + 1, kMostFailures);
    skips_ = failures_ > kFailuresBorne ? 1 << failures_ : 0;
    return false;
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::microseconds kLongest{200};
  static constexpr int kFailuresBorne = 2, kMostFailures = 8;

  bool HasCores() {
    constexpr int kFewestCores = 4;
    if (cpu_set_t cores; !has_cores_) {
      has_cores_ = sched_getaffinity(0, sizeof cores, &cores) != 0 || CPU_COUNT(&cores) >= kFewestCores;
    }
    return *has_cores_;
  }

  std::optional<bool> has_cores_;
  int failures_ = 0;  // in a row
  int skips_ = 0;
};

}  // namespace hitless::exec
