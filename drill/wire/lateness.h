#pragma once

#include <map>
#include <ostream>

#include "frame_port.h"

namespace hitless::drill {

// How much later than they were due the frames left, so that the wire's own delay is not blamed on the gateway.
class Lateness {
 public:
  void Add(Clock::time_point due, Clock::time_point sent);
  void Add(const Lateness& other);

  // Rounded down, to the step.
  Clock::duration P99() const;
  // A line `p99 NS`, and `late AT_NS NS` for the worst frame of each tenth of a second that had a late one.
  void Print(std::ostream& out) const;

 private:
  using Step = std::chrono::duration<int64_t, std::ratio<1, 10'000>>;
  using Slice = std::chrono::time_point<Clock, std::chrono::duration<int64_t, std::deci>>;
  struct Spell {
    Clock::time_point sent;
    Clock::duration late{0};
  };

  void Note(Spell spell);

  std::map<Step, std::uint64_t> frames_;
  std::map<Slice, Spell> worst_;
};

}  // namespace hitless::drill
