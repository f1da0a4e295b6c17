#include <fmt/core.h>

#include "cli/pair.h"

namespace hitless::cli {

Outcome Switchover(const host::Config& config, Format format) {
  const absl::StatusOr<Json> after = Pair::Around(config).SwitchOver();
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
