#include "host/daemon/maintenance.h"

#include <unistd.h>

#include <fstream>
#include <mutex>

#include "host/system/durable_file.h"
#include "host/system/errors.h"

namespace hitless::host {
namespace {

constexpr char kMaintenanceFile[] = "maintenance";
constexpr char kMaintenanceKnownFile[] = "maintenance-known";  // Beside this, no such file means no maintenance.

std::recursive_mutex writing_maintenance;

}  // namespace

std::filesystem::path MaintenanceFolder(const Config& config) {
  return config.seat && !config.seat->own_pair ? config.state_dir.parent_path().parent_path() : config.state_dir;
}

std::optional<std::string> ReadMaintenance(const std::filesystem::path& state_dir) {
  const std::string path = state_dir / kMaintenanceFile;
  std::ifstream file(path);
  if (!file && errno == ENOENT) return std::nullopt;
  if (!file) return std::string(SystemError("read " + path).message());
  std::string reason;
  std::getline(file, reason);
  return reason;
}

absl::Status WriteMaintenance(const std::filesystem::path& state_dir, const std::optional<std::string>& reason) {
  const std::lock_guard lock(writing_maintenance);
  const std::filesystem::path file = state_dir / kMaintenanceFile;
  const std::filesystem::path known = state_dir / kMaintenanceKnownFile;
  absl::Status status = reason ? ReplaceFile(file, *reason + '\n') : absl::OkStatus();
  if (status.ok() && access(known.c_str(), F_OK) != 0) status = ReplaceFile(known, "");
  if (reason || !status.ok()) return status;
  return unlink(file.c_str()) == 0 || errno == ENOENT ? SyncFolder(state_dir) : SystemError("remove " + file.string());
}

bool KnowsOfMaintenance(const std::filesystem::path& state_dir) {
  return access((state_dir / kMaintenanceKnownFile).c_str(), F_OK) == 0;
}

absl::Status RestoreMaintenance(const std::filesystem::path& state_dir, const std::optional<std::string>& reason) {
  const std::lock_guard lock(writing_maintenance);
  return KnowsOfMaintenance(state_dir) ? absl::OkStatus() : WriteMaintenance(state_dir, reason);
}

}  // namespace hitless::host
