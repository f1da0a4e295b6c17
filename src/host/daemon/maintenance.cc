#include "host/daemon/maintenance.h"

#include <fcntl.h>

#include <fstream>

#include "host/system/errors.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {
namespace {

constexpr char kMaintenanceFile[] = "maintenance";

bool SyncPath(const std::filesystem::path& path) {
  return fsync(FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get()) == 0;
}

}  // namespace

std::optional<std::string> ReadMaintenance(const std::filesystem::path& state_dir) {
  std::ifstream file(state_dir / kMaintenanceFile);
  if (!file) return std::nullopt;
  std::string reason;
  std::getline(file, reason);
  return reason;
}

absl::Status WriteMaintenance(const std::filesystem::path& state_dir, const std::optional<std::string>& reason) {
  const std::filesystem::path file = state_dir / kMaintenanceFile;
  const bool changed = reason ? (std::ofstream(file) << *reason << std::endl) && SyncPath(file)
                              : unlink(file.c_str()) == 0 || errno == ENOENT;
  return changed && SyncPath(state_dir) ? absl::OkStatus() : SystemError("change " + file.string());
}

}  // namespace hitless::host
