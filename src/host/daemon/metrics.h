#pragma once

#include "host/daemon/cover.h"
#include "host/daemon/report.h"

namespace hitless::host {

// Prometheus's text format. Only a primary has a census.
std::string MetricsText(const Report& report, const std::optional<Census>& census);

}  // namespace hitless::host
