#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "world/dice.h"

namespace hitless::sim {

using Action = std::function<void()>;
using Coverage = std::map<std::string, uint64_t, std::less<>>;

// Thrown when a promise is broken. It ends the run.
struct Violation {
  std::string what;
};

// What every part of one simulated run shares: virtual time, chance, the trace and the verdict.
class Run {
 public:
  Run(uint64_t seed, bool tracing) : dice(seed), tracing_(tracing) {}

  Instant now() const { return now_; }
  // Actions that are due at the same instant run in the order in which they were set.
  void At(Instant when, Action action);
  void After(Duration delay, Action action) { At(now_ + delay, std::move(action)); }
  void Until(Instant end);

  bool tracing() const { return tracing_; }
  template <typename... Arguments>
  void Trace(std::string_view who, fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (tracing_) Print(who, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Notes that something worth reaching was reached.
  void Count(std::string_view event, uint64_t times = 1);
  uint64_t times(std::string_view event) const;
  const Coverage& coverage() const { return coverage_; }
  // Differs between two runs unless they took the same steps at the same times.
  uint64_t fingerprint() const { return fingerprint_; }

  template <typename... Arguments>
  void Require(bool holds, fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!holds) throw Violation{fmt::format(format, std::forward<Arguments>(arguments)...)};
  }

  Dice dice;

 private:
  struct Event {
    Instant when;
    uint64_t order;
    size_t slot;  // in actions_, which keeps the heap's elements cheap to move

    bool operator<(const Event& other) const { return std::tie(other.when, other.order) < std::tie(when, order); }
  };

  void Print(std::string_view who, std::string_view text) const;

  bool tracing_;
  Instant now_;
  uint64_t events_set_ = 0;
  uint64_t fingerprint_ = 0;
  std::vector<Event> heap_;
  std::vector<Action> actions_;
  std::vector<size_t> free_slots_;
  Coverage coverage_;
};

// Calls back at the earliest instant that it has been given since it last did.
class Alarm {
 public:
  Alarm(Run& run, Action ring) : run_(run), ring_(std::move(ring)) {}
  Alarm(const Alarm&) = delete;

  void NoLaterThan(Instant when);

 private:
  Run& run_;
  Action ring_;
  Instant due_ = kNever;
};

}  // namespace hitless::sim
