#pragma once

#include "site/site.h"

// What the runbook asks of an operator about spools.
namespace hitless::sim {

// Gives up each machine that the primary says a spool waits for.
void GiveUpAwaitedMachines(Site& site);
// Exports and removes each spool that has come after its seal.
void ExportLateSpools(Site& site);

}  // namespace hitless::sim
