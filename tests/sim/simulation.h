#pragma once

#include "known_stalls.h"

namespace hitless::sim {

enum class Settings : uint8_t {
  kMostlyShipped,  // The seed chooses between the next two.
  kShipped,        // those that `hitless init` writes
  kVaried,         // any mode, as the seed draws it
};

struct Options {
  std::optional<Class> kind;  // otherwise the seed chooses
  Settings settings = Settings::kMostlyShipped;
  Defect defect = Defect::kNone;
  bool trace = false;
  bool shards = false;
  bool mid_upgrade = false;
  bool floating = false;
  const KnownStall* stall = nullptr;  // If set, it takes the place of a class.
  KnownStall::Variant variant = KnownStall::Variant::kBug;
};

struct Outcome {
  std::string violation;    // empty if every promise was kept
  bool only_stuck = false;  // no wrong answer was given, but the pair did not come right
  Coverage coverage;
  Duration simulated{};
  Duration worst_stall{};
  uint64_t fingerprint = 0;

  static void Fields(auto& self, auto&& visit) {
    visit(self.violation, self.only_stuck, self.simulated, self.worst_stall, self.fingerprint);
  }
};

// One run: start, faults under load, and then quiet in which all must come right. The same seed gives the same run.
Outcome Simulate(uint64_t seed, const Options& options);

}  // namespace hitless::sim
