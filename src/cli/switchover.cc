#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "cli/gateway_status.h"
#include "host/system/clock.h"

namespace hitless::cli {
namespace {

constexpr Duration kPatience = 5s;
constexpr Duration kPollInterval = 5ms;

// Returns the successor's status, once it is serving.
absl::StatusOr<Json> AwaitSuccessor(const host::AdminClient& predecessor, const host::AdminClient& successor,
                                    uint64_t old_epoch) {
  for (const Instant give_up = host::Now() + kPatience; host::Now() < give_up;
       std::this_thread::sleep_for(kPollInterval)) {
    absl::StatusOr<Json> status = FetchStatus(successor);
    if (status.ok() && status->at("role") == "primary" && status->at("epoch") > old_epoch) return status;
    if (status.ok()) continue;
    // The successor is out of our reach, but a standby that has a link to it can vouch for it.
    status = FetchStatus(predecessor);
    if (status.ok() && status->at("role") == "standby" && status->at("protected")) return status;
  }
  return absl::DeadlineExceededError(
      "it was begun, but has not been seen to end; look at `hitless status` on both machines");
}

absl::StatusOr<Json> SwitchOver(const host::Config& config) {
  if (config.node.pair.single) return absl::FailedPreconditionError("a single gateway has no standby");
  auto predecessor = host::AdminClient::Local(config);
  auto successor = host::AdminClient::Remote(config.mate().management, config.ports.admin, config.key);
  const absl::StatusOr<Json> before = FetchStatus(predecessor);
  if (!before.ok()) return before;
  if (before->at("role") != "primary") std::swap(predecessor, successor);
  if (const auto begun = predecessor.Command("/switchover"); !begun.ok()) return begun.status();
  return AwaitSuccessor(predecessor, successor, before->at("epoch"));
}

}  // namespace

Exit Switchover(const host::Config& config, bool json) {
  const absl::StatusOr<Json> after = SwitchOver(config);
  if (!after.ok()) {
    const std::string why(after.status().message());
    const bool refused = absl::IsFailedPrecondition(after.status());
    if (json) fmt::print("{}\n", Json{{"result", refused ? "refused" : "unknown"}, {"error", why}}.dump());
    return Fail(
        absl::UnknownError(fmt::format("The switchover {}: {}.", refused ? "was refused" : "is not confirmed", why)));
  }
  const auto primary = after->at("primary").get<std::string>();
  const auto epoch = after->at("epoch").get<uint64_t>();
  json ? fmt::print("{}\n", Json{{"result", "done"}, {"primary", primary}, {"epoch", epoch}}.dump())
       : fmt::print("Node {} is now the primary, in epoch {}.\n", primary, epoch);
  return Exit::kDone;
}

}  // namespace hitless::cli
