#include <fmt/core.h>

#include "cli/pair.h"

namespace hitless::cli {

Outcome HandOver(const host::Config& config, const std::string& application, Format format) {
  const auto reply = Pair::Around(config).CommandPrimary("/hand-over", {{"application", application}});
  if (!reply.ok()) return reply.status();
  if (format == Format::kJson) {
    PrintJson({{"result", "done"}, {"application", application}});
  } else {
    fmt::print("The twin of '{}' now owns its mailbox, and goes on from the last commit.\n", application);
  }
  return Exit::kDone;
}

}  // namespace hitless::cli
