#pragma once

#include "judge/messages/ledger.h"

namespace hitless::judge {

void ReadPeers(const Run& run, Ledger& ledger);

// Enters what took effect, and when it did. See "The application's record" in drill/judge/README.md.
void ReadApplication(const Run& run, Ledger& ledger);

}  // namespace hitless::judge
