#pragma once

#include "traffic.h"

namespace hitless::sim {

// Holds the pair of a drawn site to its word. Some peers come late, and one machine's firewall may always have had
// rules that drop some of the packets. Whenever the pair says "protected", a machine may crash, and that must be
// hitless. If there are no such rules, it must not say "unprotected".
void HoldToVerdict(Site& site, Traffic& traffic);

}  // namespace hitless::sim
