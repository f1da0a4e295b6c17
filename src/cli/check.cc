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
#include "host/daemon/ownership.h"
#include "host/kernel/inspection.h"
#include "host/kernel/leftovers.h"
#include "host/spare/repertoire.h"
#include "host/streams/credentials.h"
#include "host/system/socket.h"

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

// If it cannot be asked, the file of its socket still shows that it may be there.
bool MayBeRunning(const host::Config& config) {
  for (const host::AdminClient& client :
       {host::AdminClient::Local(config), host::AdminClient::Remote(config, config.self())}) {
    const absl::StatusOr<Json> status = ParseReply(client.Query("/status"));
    if (status.ok() && status->is_object()) return status->value("pair", Json()) == config.pair;
  }
  std::error_code unseen;
  return exists(config.admin_socket(), unseen) || unseen;
}

// What another pair on this machine has taken. The file may also be meant for another machine.
std::vector<std::string> FindClashes(const host::Config& config) {
  const host::Machine& self = config.self();
  std::vector<std::string> clashes;
  for (const std::string& table : host::kernel::TablesOfOtherPairs(host::KernelPart(config))) {
    clashes.push_back(fmt::format(
        "another pair has one of the service addresses on this machine, as its nftables table {} shows. Give each "
        "pair addresses of its own, or run `hitless clean` if that pair is gone",
        table));
  }
  if (!host::kernel::IsLocalAddress(self.management) || MayBeRunning(config)) return clashes;
  std::vector<std::pair<host::SocketAddress, int>> sockets = {{{self.management, config.ports.admin}, SOCK_STREAM}};
  for (const IpNetwork& service : self.service)
    sockets.push_back({{service.address, config.ports.sctp_udp}, SOCK_DGRAM});
  for (const auto& [address, type] : sockets) {
    if (host::BindSocket(address, type).ok() || errno != EADDRINUSE) continue;
    clashes.push_back(fmt::format(
        "another process is using {}. Each pair needs service addresses of its own, and on a shared machine ports of "
        "its own too: see --instance of `hitless init`",
        address.ToString()));
  }
  return clashes;
}

// As `run` reads them, which takes this machine's addresses.
std::vector<std::string> ObjectionsToOtherPairs(const host::Config& config) {
  if (!config.spares || config.spares->other_pairs.empty()) return {};
  const auto repertoire = host::Repertoire::Load(config, config.spares->other_pairs, config.spares->name);
  return repertoire.ok() ? repertoire->passed_over() : std::vector<std::string>();
}

}  // namespace

// Loading has checked all that can be pinned to a line. This tries what only its user can judge.
Outcome Check(const host::Config& config) {
  std::vector<std::string> objections = host::ObjectionsTo(config, std::chrono::system_clock::now());
  absl::Status status = host::Credentials::Of(config).status();
  status.Update(host::CheckSide(config));
  if (!config.node.pair.single) status.Update(host::arbiter::Connect(host::ArbiterPart(config)).status());
  if (config.bgp && geteuid() == 0) status.Update(BirdConfiguration({&config, 1}, config.self().management).status());
  if (objections.empty() && !status.ok()) objections.emplace_back(status.message());
  if (objections.empty()) objections = FindClashes(config);
  if (objections.empty()) objections = ObjectionsToOtherPairs(config);
  if (!objections.empty()) return absl::InvalidArgumentError(fmt::to_string(fmt::join(objections, "\n")));
  WarnOfRefusedMonitors(config);
  WarnOfFilesForRootOnly(config);
  WarnOfNeededRestart(config);
  size_t listeners = config.node.sctp.listeners.size();
  for (const proxy::PoolSettings& pool : config.pools) listeners += pool.ports.size();
  fmt::print("Good: node {} of {} {}. Applications: {}. Listeners: {}. Dials: {}.\n", config.self().name,
             config.node.pair.single ? "the single gateway" : "the pair", config.pair, config.applications.size(),
             listeners, config.node.sctp.dials.size());
  for (const proxy::PoolSettings& pool : config.pools)
    fmt::print("The pool {} listens on port {}. Backends: {}.\n", pool.name, fmt::join(pool.ports, " and "),
               pool.backends.size());
  if (const auto lowered = LimitsLoweredByDisk(config)) fmt::print("{}.\n", *lowered);
  return Exit::kDone;
}

}  // namespace hitless::cli
