#pragma once

#include "host/config/config.h"
#include "host/config/section.h"

namespace hitless::host {

// Reads [peer.*], [group.*], [[listener]], [[dial]], [pool.*] and [limits]. The machines and applications must have
// been read.
void ReadPeers(Section& file, Config& config);

}  // namespace hitless::host
