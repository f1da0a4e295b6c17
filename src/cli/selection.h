#pragma once

#include "cli/command.h"
#include "cli/pair.h"

namespace hitless::cli {

// The chosen associations as the primary describes them, whichever machine that is.
absl::StatusOr<Json> Select(const host::Config& config, const Selection& selection);
absl::StatusOr<Json> SelectOn(const Node& primary, const Selection& selection);

}  // namespace hitless::cli
