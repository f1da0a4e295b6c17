#pragma once

#include "cli/command.h"
#include "spool/file.h"

namespace hitless::cli {

// Removes spools from this machine's folder. For each, it says what may be left of its messages.
//
// It refuses one that the primary has yet to seal. If this machine's gateway runs, it returns only once the pair's log
// has the removal safe, and every node that answers has given its copy up. If no primary answers, an empty copy stays.
absl::StatusOr<std::vector<std::string>> RemoveSpools(const host::Config& config, spool::Folder& folder,
                                                      std::span<const spool::Index> spools);

}  // namespace hitless::cli
