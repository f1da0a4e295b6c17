#pragma once

#include "simulation.h"

namespace hitless::sim {

// Gives each seed a process of its own, so that a failed assertion or an endless loop is that seed's outcome and no
// more. `report` is called as they finish, and returns whether to go on.
void SimulateInWorkers(uint64_t first_seed, uint64_t seeds, size_t workers, const Options& options,
                       const std::function<bool(uint64_t seed, const Outcome&)>& report);

}  // namespace hitless::sim
