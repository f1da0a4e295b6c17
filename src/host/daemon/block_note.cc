#include "host/daemon/block_note.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/codec.h"
#include "host/system/durable_file.h"
#include "host/system/errors.h"

namespace hitless::host {
namespace {

nlohmann::json BlocksToJson(const sctp::Blocks& blocks) {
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
  return json;
}

absl::StatusOr<sctp::Blocks> BlocksFromJson(const nlohmann::json& json) try {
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

absl::StatusOr<BlockNote> ParseBlockNote(const std::string& text) try {
  const auto json = nlohmann::json::parse(text);
  const absl::StatusOr<sctp::Blocks> known = BlocksFromJson(json);
  const absl::StatusOr<sctp::Blocks> unnumbered = BlocksFromJson(json.value("unnumbered", BlocksToJson({})));
  if (!known.ok() || !unnumbered.ok()) return known.ok() ? unnumbered.status() : known.status();
  return BlockNote{*known, *unnumbered, json.value("lineage", uint64_t{0}), json.value("outdated", false),
                   json.value("hearsay", false)};
} catch (const nlohmann::json::exception& error) {
  return absl::InvalidArgumentError(error.what());
}

std::string SignatureOfBlocks(const nlohmann::json& blocks, const Key& pair_key, uint64_t nonce) {
  const Key signature = pair_key.Derive("blocks").Derive(fmt::format("{} {}", nonce, blocks.dump()));
  return fmt::format("{:02x}", fmt::join(signature.bytes, ""));
}

}  // namespace

void BlockNote::Learn(const Sight& sight) {
  const bool has_ended = sight.is_current && sight.lineage != lineage;
  if (has_ended && (sight.is_primary || !unnumbered_are_hearsay)) known.Merge(unnumbered);
  if (sight.is_current || unnumbered.size() == 0) {
    const sctp::Blocks before = std::exchange(unnumbered, {});
    for (sctp::Block block : sight.blocks.in_force) {
      if (block.id != 0) continue;
      // Both machines give it the same id, so that either one can lift it for both.
      const Key digest = Key{}.Derive(fmt::format("{} {}", sight.lineage, block.whom.ToString()));
      Decoder{digest.bytes}(block.id);
      while (std::ranges::count(known.lifted, block.id, &sctp::Blocks::Lifted::id) > 0) ++block.id;  // given again
      unnumbered.in_force.push_back(std::move(block));
    }
    // One that the lineage has lifted, or given a real id, must not come back with a mate that is away.
    for (const sctp::Block& block : before.in_force) {
      if (has_ended || unnumbered.Has(block.whom)) continue;
      known.Merge({.lifted = {{known.lifted.empty() ? 1 : known.lifted.back().turn + 1, block.id}}});
    }
    unnumbered_are_hearsay = sight.is_current && unnumbered.size() > 0;
    lineage = unnumbered.size() == 0 ? 0 : sight.lineage;
  }
  is_outdated = is_outdated && !sight.is_current;
  if (!is_outdated) known.Merge(sight.blocks);
}

absl::StatusOr<BlockNote> RecallBlockNote(const std::filesystem::path& state_dir) {
  const std::string path = state_dir / kBlocksFile;
  std::ifstream file(path);
  if (!file && errno == ENOENT) return BlockNote{};
  if (!file) return SystemError("read " + path);
  std::ostringstream text;
  text << file.rdbuf();
  absl::StatusOr<BlockNote> note = ParseBlockNote(text.str());
  if (!note.ok()) return absl::DataLossError(path + " is damaged: " + std::string(note.status().message()));
  return note;
}

absl::Status WriteBlockNote(const std::filesystem::path& state_dir, const BlockNote& note) {
  nlohmann::json json = BlocksToJson(note.known);
  if (note.unnumbered_are_hearsay) json["hearsay"] = true;
  if (note.is_outdated) json["outdated"] = true;
  if (note.unnumbered.size() > 0)
    json.update({{"unnumbered", BlocksToJson(note.unnumbered)}, {"lineage", note.lineage}});
  return ReplaceFile(state_dir / kBlocksFile, json.dump() + '\n');
}

std::string SignedBlocks(const sctp::Blocks& blocks, const Key& pair_key, uint64_t nonce) {
  nlohmann::json json = BlocksToJson(blocks);
  const std::string signature = SignatureOfBlocks(json, pair_key, nonce);
  json["signature"] = signature;
  return json.dump();
}

absl::StatusOr<sctp::Blocks> VerifiedBlocks(std::string_view answer, std::span<const Key> accepted, uint64_t nonce) {
  auto json = nlohmann::json::parse(answer, nullptr, /*allow_exceptions=*/false);
  if (json.contains("signature")) {
    const nlohmann::json signature = json["signature"];
    json.erase("signature");
    const auto signed_it = [&](const Key& key) { return signature == SignatureOfBlocks(json, key, nonce); };
    if (std::ranges::any_of(accepted, signed_it)) return BlocksFromJson(json);
  }
  return absl::UnauthenticatedError("the mate's blocks are not signed with the pair's key");
}

}  // namespace hitless::host
