#include "host/daemon/reload.h"

#include <fmt/format.h>

#include "host/config/parts.h"
#include "host/config/settings.h"

namespace hitless::host {
namespace {

// A client with the credentials as they are now, proven by a read; or null, to keep the old one. It is always tried,
// since a password or a certificate can change while its file's name does not.
absl::StatusOr<std::shared_ptr<arbiter::Arbiter>> LogInAgain(const Config& config,
                                                             const std::vector<std::string>& changed) {
  if (config.node.pair.single) return nullptr;
  auto arbiter = arbiter::Connect(ArbiterPart(config));
  const absl::Status status = arbiter.ok() ? (*arbiter)->Read().status() : arbiter.status();
  if (status.ok()) return *std::move(arbiter);
  if (std::none_of(changed.begin(), changed.end(), IsCredential)) return nullptr;
  return absl::FailedPreconditionError(
      "nothing was changed, because the arbiter has not accepted the new credentials: " +
      std::string(status.message()));
}

}  // namespace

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
  const auto arbiter = LogInAgain(*loaded, changed);
  if (!arbiter.ok()) return arbiter.status();
  Gateway& gateway = daemon.gateway();
  absl::Status status =
      daemon.OnLoop([&gateway, config = *loaded] { return gateway.peers().Open(config); }).value_or(unresponsive);
  if (status.ok()) status = gateway.doorkeeper().SetApplications(*loaded);
  if (!status.ok()) return status;

  if (!loaded->node.pair.single) gateway.doorkeeper().SetLinkKeys(*loaded);
  const std::optional<bool> adopted = daemon.OnLoop([&daemon, config = *loaded, arbiter = *arbiter] {
    daemon.Adopt(config);
    if (arbiter) daemon.gateway().ReplaceArbiter(arbiter);
    return true;
  });
  if (!adopted) return unresponsive;
  return changed;
}

}  // namespace hitless::host
