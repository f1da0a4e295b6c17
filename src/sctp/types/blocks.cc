#include "sctp/types/blocks.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

namespace hitless::sctp {

Selector Selector::Of(std::string_view peer, uint16_t peer_port, uint16_t local_port) {
  Selector whom{.name = std::string(peer), .peer_port = peer_port, .local_port = local_port};
  if (const std::optional<IpNetwork> network = IpNetwork::Parse(peer)) {
    const bool is_host = network->prefix_length == 8 * network->address.bytes().size();
    whom.name = is_host ? "" : network->ToString();
    if (is_host) whom.address = network->address;
  }
  return whom;
}

bool Selector::Matches(const Candidate& candidate, std::span<const IpNetwork> networks) const {
  if (peer_port != 0 && peer_port != candidate.peer_port) return false;
  if (local_port != 0 && local_port != candidate.local_port) return false;
  if (name.empty() ? absl::c_linear_search(candidate.addresses, address) : name == candidate.name) return true;
  return absl::c_any_of(networks, [&](const IpNetwork& network) {
    return absl::c_any_of(candidate.addresses, [&](const IpAddress& each) { return network.Contains(each); });
  });
}

std::vector<IpNetwork> Selector::OwnNetworks() const {
  const std::optional<IpNetwork> network = IpNetwork::Parse(peer());
  return network ? std::vector{*network} : std::vector<IpNetwork>{};
}

std::string Selector::ToString() const {
  std::string text = peer();
  if (peer_port != 0) text += fmt::format(" port {}", peer_port);
  if (local_port != 0) text += fmt::format(" at our port {}", local_port);
  return text;
}

void Block::Widen(std::span<const IpNetwork> more) {
  for (const IpNetwork& network : more) {
    if (!absl::c_linear_search(networks, network)) networks.push_back(network);
  }
}

void Blocks::Merge(const Blocks& other) {
  for (const Block& block : other.in_force) {
    if (const auto known = std::ranges::find(in_force, block.id, &Block::id); known != in_force.end()) {
      if (block.id != 0) known->Widen(block.networks);
    } else if (block.id != 0) {
      in_force.push_back(block);
    }
  }
  lifted.insert(lifted.end(), other.lifted.begin(), other.lifted.end());
  std::sort(lifted.begin(), lifted.end());
  lifted.erase(std::unique(lifted.begin(), lifted.end()), lifted.end());
  absl::flat_hash_set<uint64_t> gone;
  for (const Lifted& each : lifted) gone.insert(each.id);
  std::erase_if(in_force, [&](const Block& block) { return gone.contains(block.id); });
  if (lifted.size() > kMostLifted) lifted.erase(lifted.begin(), lifted.end() - kMostLifted);
}

bool Blocks::Lift(const Selector& whom) {
  Blocks lifting;
  for (const Block& block : in_force) {
    if (block.whom == whom) lifting.lifted.push_back({lifted.empty() ? 1 : lifted.back().turn + 1, block.id});
  }
  Merge(lifting);
  return !lifting.lifted.empty();
}

bool Blocks::Match(const Selector::Candidate& candidate) const {
  return absl::c_any_of(in_force, [&](const Block& block) { return block.whom.Matches(candidate, block.networks); });
}

bool Blocks::Cover(const IpNetwork& network) const {
  return absl::c_any_of(in_force, [&](const Block& block) {
    return block.whom.peer_port == 0 && block.whom.local_port == 0 &&
           absl::c_any_of(block.networks, [&](const IpNetwork& blocked) {
             return blocked.prefix_length <= network.prefix_length && blocked.Contains(network.address);
           });
  });
}

bool Blocks::Has(const Selector& whom) const { return std::ranges::count(in_force, whom, &Block::whom) > 0; }

}  // namespace hitless::sctp
