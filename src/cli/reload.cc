#include <fmt/format.h>

#include "cli/settings.h"

namespace hitless::cli {

Outcome Reload(const host::Config& config, bool dry_run, Format format) {
  const Pair pair = Pair::Around(config);
  const absl::StatusOr<Json> reply =
      ParseReply(pair.nodes.front().client.Command(dry_run ? "/reload/dry-run" : "/reload"));
  if (!reply.ok()) return reply.status();
  const auto changed = reply->at("changed").get<std::vector<std::string>>();
  absl::StatusOr<std::vector<std::string>> at_mate = std::vector<std::string>();
  if (!config.node.pair.single) at_mate = DifferencesFrom(pair.nodes.back(), config);

  if (format == Format::kJson) {
    PrintJson({{"changed", changed}, {"mate_differs_in", at_mate.ok() ? Json(*at_mate) : Json()}});
    return Exit::kDone;
  }
  changed.empty() ? fmt::print("{}\n", dry_run ? "Nothing would change." : "Reloaded. Nothing had changed.")
                  : fmt::print("{}: {}.\n", dry_run ? "A reload would change" : "Reloaded", fmt::join(changed, ", "));
  if (!at_mate.ok()) {
    fmt::print("Make the same change on {}, which does not answer.\n", config.mate().name);
  } else if (!at_mate->empty()) {
    fmt::print("Now make the same change on {}, which differs in: {}.\n", config.mate().name,
               fmt::join(*at_mate, ", "));
  }
  return Exit::kDone;
}

}  // namespace hitless::cli
