#pragma once

#include "cli/pair.h"

// `hitless mailbox export` and `drop` with `--retained`. The latest reads are in the primary's state, and the others in
// files on both machines.
namespace hitless::cli {

Outcome ExportRetained(const host::Config& config, const Pair& pair, const std::string& application);
Outcome DropRetained(const Pair& pair, const std::string& application);

}  // namespace hitless::cli
