#pragma once

#include "cli/command.h"
#include "spool/file.h"

namespace hitless::cli {

// Removes spools from this machine's folder. If its gateway runs, this returns only once the pair's log has the removal
// safe, and every node that answers has given its copy up. For each spool, it says what may be left of its messages.
absl::StatusOr<std::vector<std::string>> RemoveSpools(const host::Config& config, spool::Folder& folder,
                                                      std::span<const spool::Index> spools);

}  // namespace hitless::cli
