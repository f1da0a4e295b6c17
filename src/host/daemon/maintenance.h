#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <optional>
#include <string>

#include "host/config/config.h"

// A machine in maintenance is primary only while its mate cannot be. The state is a file in state_dir that holds the
// operator's reason, so it outlasts the process and a reboot.
namespace hitless::host {

// The machine's own state_dir, whichever pair it serves.
std::filesystem::path MaintenanceFolder(const Config& config);
// A file that cannot be read counts too, with the error for its reason.
std::optional<std::string> ReadMaintenance(const std::filesystem::path& state_dir);
// Returns once the change is durable. No reason ends the maintenance.
absl::Status WriteMaintenance(const std::filesystem::path& state_dir, const std::optional<std::string>& reason);

// False for a new disk, which must learn it from the arbiter: see Backups.
bool KnowsOfMaintenance(const std::filesystem::path& state_dir);
// It yields to whatever the operator has said meanwhile.
absl::Status RestoreMaintenance(const std::filesystem::path& state_dir, const std::optional<std::string>& reason);

}  // namespace hitless::host
