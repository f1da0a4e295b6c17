#include "host/daemon/block_note.h"

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "host/system/durable_file.h"
#include "host/system/errors.h"

namespace hitless::host {

std::string BlocksToJson(const sctp::Blocks& blocks) {
  nlohmann::json json = {{"in_force", nlohmann::json::array()}, {"lifted", nlohmann::json::array()}};
  for (const sctp::Block& block : blocks.in_force) {
    std::vector<std::string> networks;
    std::ranges::transform(block.networks, std::back_inserter(networks), &IpNetwork::ToString);
    json["in_force"].push_back({{"id", block.id},
                                {"peer", block.whom.peer()},
                                {"peer_port", block.whom.peer_port},
                                {"local_port", block.whom.local_port},
                                {"networks", networks}});
  }
  for (const auto& [turn, id] : blocks.lifted) json["lifted"].push_back({{"turn", turn}, {"id", id}});
  return json.dump() + '\n';
}

absl::StatusOr<sctp::Blocks> BlocksFromJson(std::string_view text) try {
  const auto json = nlohmann::json::parse(text);
  sctp::Blocks listed, blocks;
  for (const auto& each : json.at("in_force")) {
    sctp::Block& block = listed.in_force.emplace_back();
    block.id = each.at("id");
    block.whom = sctp::Selector::Of(each.at("peer").get<std::string>(), each.at("peer_port"), each.at("local_port"));
    for (const std::string& word : each.at("networks").get<std::vector<std::string>>()) {
      const std::optional<IpNetwork> network = IpNetwork::Parse(word);
      if (!network) return absl::InvalidArgumentError(word + " is no network");
      block.networks.push_back(*network);
    }
  }
  for (const auto& each : json.at("lifted")) listed.lifted.push_back({each.at("turn"), each.at("id")});
  blocks.Merge(listed);
  return blocks;
} catch (const nlohmann::json::exception& error) {
  return absl::InvalidArgumentError(error.what());
}

absl::StatusOr<sctp::Blocks> ReadBlockNote(const std::filesystem::path& state_dir) {
  const std::string path = state_dir / kBlocksFile;
  std::ifstream file(path);
  if (!file && errno == ENOENT) return sctp::Blocks{};
  if (!file) return SystemError("read " + path);
  std::ostringstream text;
  text << file.rdbuf();
  absl::StatusOr<sctp::Blocks> blocks = BlocksFromJson(text.str());
  if (blocks.ok()) return blocks;
  return absl::DataLossError(path + " is damaged: " + std::string(blocks.status().message()));
}

absl::Status WriteBlockNote(const std::filesystem::path& state_dir, const sctp::Blocks& blocks) {
  return ReplaceFile(state_dir / kBlocksFile, BlocksToJson(blocks));
}

}  // namespace hitless::host
