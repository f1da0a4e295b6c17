#include "cli/settings.h"

namespace hitless::cli {

absl::StatusOr<host::Settings> RunningSettings(const Node& node) {
  if (!node.status.ok()) return node.status.status();
  const absl::StatusOr<Json> running = ParseReply(node.client.Command("/settings"));
  if (!running.ok()) return running.status();
  return running->get<host::Settings>();
}

absl::StatusOr<std::vector<std::string>> DifferencesFrom(const Node& node, const host::Config& config) {
  const absl::StatusOr<host::Settings> running = RunningSettings(node);
  if (!running.ok()) return running.status();
  std::vector<std::string> parts = host::Differences(host::SettingsOf(config), *running);
  if (node.name != config.self().name) std::erase_if(parts, std::not_fn(host::MustMatchMate));
  return parts;
}

}  // namespace hitless::cli
