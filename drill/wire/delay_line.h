#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "frame_port.h"

namespace hitless::drill {

struct Conditions {
  double loss_percent = 0;
  double duplicate_percent = 0;
  double delay_ms = 0;
  double jitter_ms = 0;  // Each frame's delay is uniform within this much of delay_ms, so frames pass each other.
};

// One direction of an imperfect cable.
class DelayLine {
 public:
  using Time = Clock::time_point;

  DelayLine(const Conditions& conditions, std::uint64_t seed) : conditions_(conditions), random_(seed) {}

  void Push(Frame frame, Time now);
  // Each with the time at which it was due.
  std::vector<TimedFrame> PopDue(Time now);
  std::optional<Time> NextDue() const;

  std::uint64_t overflows() const { return overflows_; }

 private:
  bool Happens(double percent);
  void Enqueue(Frame frame, Time now);

  Conditions conditions_;
  std::mt19937_64 random_;
  std::multimap<Time, Frame> in_flight_;  // Frames that are due together keep their order.
  std::uint64_t overflows_ = 0;
};

}  // namespace hitless::drill
