#pragma once

#include "cli/command.h"
#include "cli/output.h"

namespace hitless::cli {

// The chosen associations as the primary describes them, whichever machine that is.
absl::StatusOr<Json> Select(const host::Config& config, const Selection& selection);

}  // namespace hitless::cli
