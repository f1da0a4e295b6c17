#include "host/daemon/reload.h"

#include <fmt/format.h>

#include "host/config/settings.h"

namespace hitless::host {

absl::StatusOr<std::vector<std::string>> Reload(Daemon& daemon) {
  const absl::Status unresponsive = absl::UnavailableError("the gateway's loop does not respond");
  const std::optional<Config> running = daemon.OnLoop([&daemon] { return daemon.config(); });
  if (!running) return unresponsive;
  const absl::StatusOr<Config> loaded = LoadConfig(running->file);
  if (!loaded.ok()) return loaded.status();

  const std::vector<std::string> changed = Differences(SettingsOf(*running), SettingsOf(*loaded));
  std::vector<std::string> fixed = changed;
  std::erase_if(fixed, IsReloadable);
  if (!fixed.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "nothing was changed, because only a restart can change this: {}. Undo that, or restart one machine at a time",
        fmt::join(fixed, ", ")));
  }

  // What can fail comes first. A socket that was opened for nothing does no harm.
  absl::Status status = daemon.OnLoop([&daemon, config = *loaded] { return daemon.gateway().peers().Open(config); })
                            .value_or(unresponsive);
  if (status.ok()) status = daemon.gateway().doorkeeper().SetApplications(*loaded);
  if (!status.ok()) return status;
  if (!daemon.OnLoop([&daemon, config = *loaded] { return daemon.Adopt(config), true; })) return unresponsive;
  return changed;
}

}  // namespace hitless::host
