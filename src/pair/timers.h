#pragma once

#include <span>
#include <string_view>

#include "pair/config.h"

namespace hitless::pair {

// A duration that the operator may set, and its legal range. The configuration's reader and the simulator both go by
// this, so what is accepted is what has been simulated.
struct Timer {
  std::string_view section;
  std::string_view key;
  Duration Config::*value;
  Duration least;
  Duration most;
  // What the timers before it ask of it, if anything, and how to say why.
  Duration (*needed)(const Config&) = nullptr;
  std::string_view why;

  Duration LeastIn(const Config& config) const { return needed ? std::max(least, needed(config)) : least; }
};

// Each depends only on those before it.
std::span<const Timer> Timers();
const Timer& TimerOf(Duration Config::*value);

}  // namespace hitless::pair
