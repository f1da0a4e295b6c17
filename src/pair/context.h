#pragma once

#include "base/event_log.h"
#include "base/random.h"
#include "pair/arbiter.h"
#include "pair/mate.h"

namespace hitless::pair {

// What the rules of every role consult and act through. All of it lasts as long as the process.
struct Context {
  const Config& config;
  const Watch& watch;
  const Mate& mate;
  Arbiter& arbiter;
  Random& random;
  EventLog& log;
};

}  // namespace hitless::pair
