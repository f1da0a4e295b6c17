#pragma once

#include "host/daemon/failover_method.h"
#include "host/daemon/peers.h"
#include "host/daemon/report.h"

namespace hitless::host {

// Prometheus's text format. Only a primary has a census, and speaks of peers.
std::string MetricsText(const Report& report, const std::optional<Census>& census, const PeerList& peers);

}  // namespace hitless::host
