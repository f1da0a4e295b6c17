#include <fmt/core.h>

#include "cli/pair.h"

namespace hitless::cli {

Outcome HandOver(const host::Config& config, const std::string& application, Format format) {
  const Json request = {{"application", application}};
  const Pair pair = Pair::Around(config);
  const absl::StatusOr<const Node*> primary = pair.Primary();
  if (!primary.ok()) return primary.status();
  if (absl::Status status = (*primary)->client.Command("/hand-over", request.dump()).status(); !status.ok())
    return status;
  if (format == Format::kJson) {
    PrintJson({{"result", "done"}, {"application", application}});
  } else {
    fmt::print("The twin of '{}' now owns its mailbox, and goes on from the last commit.\n", application);
  }
  return Exit::kDone;
}

}  // namespace hitless::cli
