#pragma once

#include "host/config/config.h"

namespace hitless::cli {

// What the limits of memory come to on this machine's disk, in words. Nothing if that is large enough, or is not here.
std::optional<std::string> LimitsLoweredByDisk(const host::Config& config);

}  // namespace hitless::cli
