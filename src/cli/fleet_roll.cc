#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <thread>

#include "cli/fleet.h"
#include "host/system/clock.h"
#include "host/system/command.h"

namespace hitless::cli {
namespace {

absl::Status RunRollsCommand(const ProcedureOptions& options, const std::string& pair, const std::string& node,
                             const IpAddress& address) {
  const std::string command =
      absl::StrReplaceAll(options.command, {{"{pair}", pair}, {"{node}", node}, {"{address}", address.ToString()}});
  return host::RunCommand({"sh", "-c", command}, FromSeconds(options.timeout_s));
}

absl::StatusOr<std::string> RollSpare(const ProcedureOptions& options, FleetSpare& spare,
                                      const std::vector<FleetMember>&) {
  if (!IsSafeName(spare.name)) return absl::DataLossError("its name is malformed");
  if (spare.in_maintenance) return "passed over, since it is in maintenance";
  const Json old_start = spare.started;
  const absl::Status ran =
      RunRollsCommand(options, *spare.pairs.begin(), spare.name, ParseAdmin(spare.address).value().first);
  if (!ran.ok()) return Explain("the command failed", ran);
  for (const Instant give_up = host::Now() + FromSeconds(options.timeout_s); host::Now() < give_up;) {
    spare.Refresh();
    const bool is_new = spare.started != old_start;
    if (is_new && spare.state != "down" && spare.state != "no-arbiter") return "done";
    std::this_thread::sleep_for(100ms);
  }
  return absl::DeadlineExceededError("no new process watches its pairs");
}

// Restarts one pair's machines, the standby first, and never one while the other could not carry on alone.
class PairRoll {
 public:
  PairRoll(FleetMember& member, const ProcedureOptions& options) : member_(member), options_(options) {}

  absl::Status Run() {
    member_.Refresh();
    if (std::ranges::any_of(nodes(), &Node::in_maintenance))
      return absl::CancelledError("it was skipped: a machine is in maintenance");
    if (absl::Status status = Protection(); !status.ok()) return Explain("it was not touched", status);
    holders_ = HoldersIn(nodes().front());
    const size_t standby = nodes()[0].Is("standby") ? 0 : 1;
    const absl::Status status = Restart(standby);
    return status.ok() ? Restart(1 - standby) : status;
  }

 private:
  std::vector<Node>& nodes() { return member_.pair.nodes; }

  absl::Status Protection() const { return member_.Protection(options_.force); }

  static Json HoldersIn(const Node& node) { return node.status->value("held_by", Json::object()); }

  // A side's address moves with it, so what answers there may be a spare that has replaced the machine.
  absl::Status SameMachines() {
    for (const Node& asked : nodes()) {
      for (const Node& node : nodes()) {
        const std::string holder = HoldersIn(asked).value(node.name, "");
        if (holder == holders_.value(node.name, "")) continue;
        return absl::FailedPreconditionError(fmt::format("node {} has passed to {}, which has not had the command",
                                                         node.name, holder.empty() ? "its own machine" : holder));
      }
    }
    return absl::OkStatus();
  }

  absl::Status Restart(size_t index) {
    const Node& node = nodes()[index];
    // A fleet with exposed peers is always rolled with --force, so that must not waive a loss.
    absl::Status ready = member_.pair.AwaitSavedSpools(node);
    if (ready.ok()) ready = Protection();  // It may have ended during that wait.
    if (!ready.ok()) return Explain(node.name + " was not stopped", ready);
    const absl::Status safe = options_.force ? absl::OkStatus() : member_.pair.CostOfStopping(node).status();
    if (!safe.ok()) return Explain(node.name + " was not stopped (see --force)", safe);

    const Json old_start = node.status->at("started_ms");
    const absl::Status ran = RunRollsCommand(options_, member_.name, node.name, member_.addresses[index]);
    if (!ran.ok()) return Explain("the command failed for " + node.name, ran);
    const absl::Status back = member_.AwaitSteady(options_, [&] {
      const absl::Status status = Protection();
      return status.ok() && node.status->at("started_ms") == old_start
                 ? absl::FailedPreconditionError("its gateway has not restarted")
                 : status;
    });
    return back.ok() ? SameMachines() : Explain("it did not regain protection after " + node.name + "'s turn", back);
  }

  FleetMember& member_;
  const ProcedureOptions& options_;
  Json holders_;  // before its first turn
};

}  // namespace

absl::Status RollPair(FleetMember& member, const ProcedureOptions& options) { return PairRoll(member, options).Run(); }

Outcome FleetRoll(const FleetOptions& fleet, const ProcedureOptions& options, Format format) {
  const auto roll = [&](FleetMember& member) -> absl::StatusOr<std::string> {
    if (absl::Status status = RollPair(member, options); !status.ok()) return status;
    return "done";
  };
  return TreatFleet(fleet, options, roll, std::bind_front(RollSpare, options), format, /*spares_first=*/true);
}

}  // namespace hitless::cli
