#pragma once

#include "base/time.h"

namespace hitless::host {

// Asks systemd, if that runs this process, not to kill it for so long: see EXTEND_TIMEOUT_USEC in sd_notify(3).
void AskForTime(Duration time);

}  // namespace hitless::host
