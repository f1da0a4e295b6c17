#pragma once

#include "site/plan.h"

namespace hitless::sim {

// A plan with several listeners and dials, each with its own transport and its own choice of the service addresses. A
// peer's host has associations with several of them, and may be behind a NAT or a firewall.
Plan DrawSite(Dice& dice);

}  // namespace hitless::sim
