#pragma once

#include "host/config/config.h"

namespace hitless::host {

// Why a configuration that loads would not work as it seems to, on this machine and at that time. A gateway starts in
// spite of these: a certificate that has expired meanwhile must not keep it from serving those who need none.
std::vector<std::string> ObjectionsTo(const Config& config, WallTime now);

}  // namespace hitless::host
