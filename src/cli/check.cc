#include <fmt/format.h>

#include "cli/command.h"
#include "host/admin/peers_side.h"
#include "host/admin/readers.h"
#include "host/arbiter/arbiter.h"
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

}  // namespace

// Loading has checked all that can be pinned to a line. This tries what only its user can judge.
Outcome Check(const host::Config& config) {
  absl::Status status = host::Credentials::Of(config).status();
  if (!config.node.pair.single) status.Update(host::arbiter::Connect(host::ArbiterPart(config)).status());
  if (!status.ok()) return absl::InvalidArgumentError(status.message());
  WarnOfRefusedMonitors(config);
  fmt::print("Good: node {} of {} {}. Applications: {}. Listeners: {}. Dials: {}.\n", config.self().name,
             config.node.pair.single ? "the single gateway" : "the pair", config.pair, config.applications.size(),
             config.node.sctp.listeners.size(), config.node.sctp.dials.size());
  return Exit::kDone;
}

}  // namespace hitless::cli
