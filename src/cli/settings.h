#pragma once

#include "cli/pair.h"
#include "host/config/settings.h"

namespace hitless::cli {

// The parts of `config` that differ from what a gateway is running with. For the mate, only those that must not.
absl::StatusOr<std::vector<std::string>> DifferencesFrom(const Node& node, const host::Config& config);

}  // namespace hitless::cli
