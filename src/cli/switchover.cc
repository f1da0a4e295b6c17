#include <fmt/core.h>

#include "cli/pair.h"

namespace hitless::cli {

Outcome Switchover(const host::Config& config, const std::string& to, bool force, Format format) {
  if (!to.empty() && to != config.machines.front().name && to != config.machines.back().name) {
    return absl::InvalidArgumentError(fmt::format("This pair has no node called {}.", to));
  }
  Pair pair = Pair::Around(config);
  if (const auto primary = pair.Primary(); primary.ok() && (*primary)->name == to) {
    format == Format::kJson
        ? PrintJson({{"result", "unchanged"}, {"primary", to}, {"epoch", (*primary)->status->at("epoch")}})
        : fmt::print("Node {} is the primary already.\n", to);
    return Exit::kDone;
  }
  // Only a flaw that forbids it is worth a wait. Two slow disks do not, and count for seconds.
  absl::StatusOr<Json> after = pair.SwitchOver(force);
  if (!force && absl::IsFailedPrecondition(after.status())) {
    pair.Refresh();
    pair.AwaitSelfTests(/*needs_standby=*/true);
    after = pair.SwitchOver(force);
  }
  if (!after.ok()) {
    const char* verdict = absl::IsFailedPrecondition(after.status()) ? "was refused" : "is not confirmed";
    return absl::Status(after.status().code(),
                        fmt::format("The switchover {}: {}.", verdict, std::string(after.status().message())));
  }
  if (format == Format::kJson) {
    PrintJson({{"result", "done"}, {"primary", after->at("primary")}, {"epoch", after->at("epoch")}});
  } else {
    fmt::print("Node {} is now the primary, in epoch {}.\n", Text(after->at("primary")), Text(after->at("epoch")));
  }
  return Exit::kDone;
}

}  // namespace hitless::cli
