#include <fmt/format.h>
#include <pwd.h>
#include <sys/fsuid.h>

#include "cli/bird.h"
#include "cli/disk_room.h"
#include "cli/settings.h"
#include "host/admin/peers_side.h"
#include "host/admin/readers.h"
#include "host/arbiter/arbiter.h"
#include "host/config/objections.h"
#include "host/config/parts.h"
#include "host/streams/credentials.h"

namespace hitless::cli {
namespace {

// Version 1.0.0 answered them, and a monitor that is hung up on cannot say why.
void WarnOfRefusedMonitors(const host::Config& config) {
  const auto way = host::PeersSide(config.self()).SharedWay();
  if (!way || !host::Readers(config).suspects_strangers()) return;
  fmt::print(stderr,
             "Warning: peers share the management interface, so the admin port hangs up on whoever could be one{}. "
             "List Prometheus, load balancers and the hosts of `hitless fleet` in `monitors`.\n",
             way->management.empty() ? "" : " outside the management subnet");
}

// Root can read everything, and the packaged gateway cannot.
void WarnOfFilesForRootOnly(const host::Config& config) {
  const passwd* const user = getpwnam("hitless");
  if (geteuid() != 0 || !user || !config.file.string().starts_with("/etc/hitless/")) return;
  setfsgid(user->pw_gid);
  setfsuid(user->pw_uid);
  const absl::Status status = host::LoadConfig(config.file).status();
  setfsuid(0);
  setfsgid(getegid());
  if (status.ok()) return;
  fmt::print(stderr, "Warning: hitless.service runs as the user hitless, who gets: {}\n",
             std::string(status.message()));
}

void WarnOfNeededRestart(const host::Config& config) {
  Node self{config.self().name, host::AdminClient::Local(config)};
  self.Refresh();
  std::vector<std::string> fixed = DifferencesFrom(self, config).value_or(std::vector<std::string>{});
  std::erase_if(fixed, host::IsReloadable);
  if (fixed.empty() || (config.spares && !config.seat)) return;
  fmt::print(stderr, "Warning: `reload` would refuse this file, because only a restart can change this: {}.\n",
             fmt::join(fixed, ", "));
}

}  // namespace

// Loading has checked all that can be pinned to a line. This tries what only its user can judge.
Outcome Check(const host::Config& config) {
  std::vector<std::string> objections = host::ObjectionsTo(config, std::chrono::system_clock::now());
  absl::Status status = host::Credentials::Of(config).status();
  if (!config.node.pair.single) status.Update(host::arbiter::Connect(host::ArbiterPart(config)).status());
  if (config.bgp && geteuid() == 0) status.Update(BirdConfiguration({&config, 1}, config.self().management).status());
  if (objections.empty() && !status.ok()) objections.emplace_back(status.message());
  if (!objections.empty()) return absl::InvalidArgumentError(fmt::to_string(fmt::join(objections, "\n")));
  WarnOfRefusedMonitors(config);
  WarnOfFilesForRootOnly(config);
  WarnOfNeededRestart(config);
  fmt::print("Good: node {} of {} {}. Applications: {}. Listeners: {}. Dials: {}.\n", config.self().name,
             config.node.pair.single ? "the single gateway" : "the pair", config.pair, config.applications.size(),
             config.node.sctp.listeners.size(), config.node.sctp.dials.size());
  if (const auto lowered = LimitsLoweredByDisk(config)) fmt::print("{}.\n", *lowered);
  return Exit::kDone;
}

}  // namespace hitless::cli
