#pragma once

#include "base/time.h"

namespace hitless::sctp {

// What an engine is told of how its node came to be primary. Times count from the engine's start.
struct Startup {
  Duration dial_after{};   // no configured dial is made sooner
  Duration steer_after{};  // no peer is asked to change its primary path sooner
  // State was lost, so the peers that we dial may still have associations of which we know nothing.
  bool expects_leftovers = false;
  bool from_journal = false;
  // This machine has heard what the peers sent to its predecessor.
  bool shadowed = false;
};

}  // namespace hitless::sctp
