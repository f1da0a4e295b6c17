#include "host/daemon/maintenance.h"

#include <unistd.h>

#include <fstream>

#include "host/system/durable_file.h"
#include "host/system/errors.h"

namespace hitless::host {
namespace {

constexpr char kMaintenanceFile[] = "maintenance";

}  // namespace

std::filesystem::path MaintenanceFolder(const Config& config) {
  return config.seat && !config.seat->own_pair ? config.state_dir.parent_path().parent_path() : config.state_dir;
}

std::optional<std::string> ReadMaintenance(const std::filesystem::path& state_dir) {
  std::ifstream file(state_dir / kMaintenanceFile);
  if (!file) return std::nullopt;
  std::string reason;
  std::getline(file, reason);
  return reason;
}

absl::Status WriteMaintenance(const std::filesystem::path& state_dir, const std::optional<std::string>& reason) {
  const std::filesystem::path file = state_dir / kMaintenanceFile;
  if (reason) return ReplaceFile(file, *reason + '\n');
  return unlink(file.c_str()) == 0 || errno == ENOENT ? SyncFolder(state_dir) : SystemError("remove " + file.string());
}

}  // namespace hitless::host
