#include "cli/settings.h"

namespace hitless::cli {

absl::StatusOr<std::vector<std::string>> DifferencesFrom(const Node& node, const host::Config& config) {
  if (!node.status.ok()) return node.status.status();
  const absl::StatusOr<Json> running = ParseReply(node.client.Command("/settings"));
  if (!running.ok()) return running.status();
  std::vector<std::string> parts = host::Differences(host::SettingsOf(config), running->get<host::Settings>());
  if (node.name != config.self().name) std::erase_if(parts, std::not_fn(host::MustMatchMate));
  return parts;
}

}  // namespace hitless::cli
