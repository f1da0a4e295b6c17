#pragma once

#include "base/time.h"

namespace hitless::host {

// Asks systemd, if that runs this process, not to kill it for so long: see EXTEND_TIMEOUT_USEC in sd_notify(3).
void AskForTime(Duration time);

// Tells systemd that our sockets are open, so that the units which are ordered after ours may start.
void TellReady();
bool IsRunAsService();  // by a manager that waits for that

}  // namespace hitless::host
