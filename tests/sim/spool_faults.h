#pragma once

#include "faults.h"

namespace hitless::sim {

// Ends lineages under an application that has fallen behind, and then strikes while their spools are copied, read and
// released. It lets time pass. Among random faults hardly one run in a hundred has any fault at such a moment.
void InjectAroundSpools(Site& site, Faults& faults);

}  // namespace hitless::sim
