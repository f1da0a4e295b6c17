#include <fmt/format.h>

#include "cli/settings.h"

namespace hitless::cli {
namespace {

// Whether the new keys would leave each machine accepting the other's. A mate that does not answer cannot be split off.
bool KeysKeepThePairTogether(const Pair& pair, const host::Config& config) {
  if (config.node.pair.single || !pair.nodes.back().status.ok()) return true;
  const auto changes = DifferencesFrom(pair.nodes.front(), config).value_or(std::vector<std::string>());
  if (std::none_of(changes.begin(), changes.end(), host::IsCredential)) return true;
  absl::StatusOr<host::Settings> mate = RunningSettings(pair.nodes.back());  // fails unless it accepts our key
  const std::vector<host::Key> accepted = config.accepted_keys();
  return mate.ok() && std::any_of(accepted.begin(), accepted.end(),
                                  [&](const host::Key& key) { return host::DigestOfKey(key) == (*mate)["key_file"]; });
}

}  // namespace

Outcome Reload(const host::Config& config, Format format) {
  const Pair pair = Pair::Around(config);
  if (!KeysKeepThePairTogether(pair, config)) {
    return absl::FailedPreconditionError(
        "Those keys would split the pair. Take each step on both machines before the next: add the new key as "
        "spare_key_file, exchange the two, and remove the spare.");
  }
  const absl::StatusOr<Json> reply = ParseReply(pair.nodes.front().client.Command("/reload"));
  if (!reply.ok()) return reply.status();
  const auto changed = reply->at("changed").get<std::vector<std::string>>();
  absl::StatusOr<std::vector<std::string>> at_mate = std::vector<std::string>();
  if (!config.node.pair.single) at_mate = DifferencesFrom(pair.nodes.back(), config);

  if (format == Format::kJson) {
    PrintJson({{"changed", changed}, {"mate_differs_in", at_mate.ok() ? Json(*at_mate) : Json()}});
    return Exit::kDone;
  }
  changed.empty() ? fmt::print("Reloaded. Nothing had changed.\n")
                  : fmt::print("Reloaded: {}.\n", fmt::join(changed, ", "));
  if (!at_mate.ok()) {
    fmt::print("Make the same change on {}, which does not answer.\n", config.mate().name);
  } else if (!at_mate->empty()) {
    fmt::print("Now make the same change on {}, which differs in: {}.\n", config.mate().name,
               fmt::join(*at_mate, ", "));
  }
  return Exit::kDone;
}

}  // namespace hitless::cli
