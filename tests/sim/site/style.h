#pragma once

#include <cstdint>

namespace hitless::sim {

// Of the application.
enum class Style : uint8_t {
  kSurvivor,   // remote, and never restarted
  kCommitter,  // remote, with commits and checkpoints
  kTwins,      // one instance on each machine
  kWorkers,    // one on each machine and one elsewhere, which share the associations
  kProxy,      // the gateways' own, before a pool of backends
};

}  // namespace hitless::sim
