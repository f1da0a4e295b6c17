#include <fmt/format.h>

#include "cli/command.h"
#include "host/arbiter/arbiter.h"
#include "host/config/parts.h"
#include "host/streams/credentials.h"

namespace hitless::cli {

// Loading has checked all that can be pinned to a line. This tries what only its user can judge.
Outcome Check(const host::Config& config) {
  absl::Status status = host::Credentials::Of(config).status();
  if (!config.node.pair.single) status.Update(host::arbiter::Connect(host::ArbiterPart(config)).status());
  if (!status.ok()) return absl::InvalidArgumentError(status.message());
  fmt::print("Good: node {} of {} {}. Applications: {}. Listeners: {}. Dials: {}.\n", config.self().name,
             config.node.pair.single ? "the single gateway" : "the pair", config.pair, config.applications.size(),
             config.node.sctp.listeners.size(), config.node.sctp.dials.size());
  return Exit::kDone;
}

}  // namespace hitless::cli
