#pragma once

#include <absl/status/status.h>

#include "host/kernel/config.h"

namespace hitless::host::kernel {

// Replaces this node's nftables rules, in one step. They outlive the process, and keep the host from answering for
// a gateway that is dead or frozen.
absl::Status InstallRules(const Config& config);

// The one rule that a machine needs even while it holds no side. It stays until the machine restarts.
absl::Status GuardRoutingDaemon(uint16_t port);

absl::Status RemoveRules(const Config& config);

// Nothing, if we may not look.
std::optional<bool> AreRulesInstalled(const Config& config);

}  // namespace hitless::host::kernel
