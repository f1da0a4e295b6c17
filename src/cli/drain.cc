#include <fmt/core.h>

#include "cli/pair.h"
#include "cli/settings.h"

namespace hitless::cli {
namespace {

// A new primary takes a moment to settle, and to learn where its peers send.
constexpr Duration kForNewPrimary = 5s;
// The peers' paths to a machine that has just returned count a moment after the pair is redundant.
constexpr Duration kForPaths = 2s;

// The node will come back with the file as it is now. What cannot be found out is no objection.
absl::Status CheckThatPeersWillFindIt(const host::Config& config, const Pair& pair) {
  const absl::StatusOr<Json> methods = pair.FailoverMethods();
  const Json in_use = methods.ok() ? methods->value("reach", Json::object()) : Json::object();
  for (const auto& used : in_use.items()) {
    const auto is_it = [&](const IpNetwork& service) { return service.address.ToString() == used.key(); };
    const auto has_it = [&](const host::Machine& machine) { return std::ranges::any_of(machine.service, is_it); };
    if (std::ranges::any_of(config.machines, has_it)) continue;
    return absl::FailedPreconditionError(fmt::format("its file no longer has {}, which associations use", used.key()));
  }
  if (in_use.empty() || !config.node.digests.adopts) return absl::OkStatus();
  const auto edits = DifferencesFrom(pair.nodes.front(), config);
  if (!edits.ok() || std::ranges::count(*edits, "ports.sctp_udp") == 0) return absl::OkStatus();
  return absl::FailedPreconditionError("its file has another ports.sctp_udp, to which the peers do not send");
}

}  // namespace

Outcome Drain(const host::Config& config, bool force, Format format) {
  Pair pair = Pair::Around(config);
  const Node& self = pair.nodes.front();
  pair.AwaitSavedSpools(self).IgnoreError();  // The cost of stopping has the verdict.
  if (!self.status.ok()) return self.status.status();

  if (!force) pair.RepeatSlowChecks(self);
  if (self.Is("primary") || !force) pair.AwaitSelfTests(/*needs_standby=*/self.Is("primary"));
  absl::StatusOr<Duration> cost = pair.CostOfStopping(self);
  if (!cost.ok() && !force && self.redundant_pair()) cost = pair.AwaitSafeToStop(self, kForPaths);
  if (absl::Status edit = CheckThatPeersWillFindIt(config, pair); cost.ok() && !edit.ok()) cost = edit;
  bool switched = false;
  if (self.Is("primary") && (cost.ok() || force)) {
    const absl::Status switchover = pair.SwitchOver(force).status();
    switched = switchover.ok();
    cost = !switched ? switchover : cost.ok() ? pair.AwaitSafeToStop(self, kForNewPrimary) : cost;
  }
  const std::string risk(cost.status().message());
  if (!cost.ok() && !force) {
    return absl::FailedPreconditionError(
        fmt::format("Do not stop {} now: {}. Give --force to go on regardless.", self.name, risk));
  }

  if (format == Format::kJson) {
    PrintJson({{"result", cost.ok() ? "ready" : "forced"},
               {"switched_over", switched},
               {"worst_stall_ms", cost.ok() ? Json(*cost / 1ms) : Json()},
               {"risk", cost.ok() ? Json() : Json(risk)}});
    return Exit::kDone;
  }
  if (switched) fmt::print("Node {} is now the primary.\n", config.mate().name);
  const std::string stall = cost.ok() && *cost > 0s ? " Expect no stall longer than " + TimeText(*cost) + "." : "";
  cost.ok() ? fmt::print("Node {} may be stopped.{}\n", self.name, stall)
            : fmt::print("Forced. Stopping {} is not safe: {}.\n", self.name, risk);
  return Exit::kDone;
}

}  // namespace hitless::cli
