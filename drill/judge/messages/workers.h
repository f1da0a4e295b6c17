#pragma once

#include "judge/messages/ledger.h"

namespace hitless::judge {

// Enters the records of workers that shared the associations, less the batches that never took effect.
void ReadWorkers(const Run& run, Ledger& ledger);

}  // namespace hitless::judge
