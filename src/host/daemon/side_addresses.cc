#include "host/daemon/side_addresses.h"

#include "host/config/parts.h"

namespace hitless::host {
namespace {

std::vector<kernel::Config> PartsFor(const Config& config) {
  std::vector<kernel::Config> parts;
  if (!config.spares) return parts;
  for (const pair::Network network : pair::kNetworks) {
    kernel::Config& part = parts.emplace_back();
    part.pair = config.pair + (network == pair::Network::kLink ? ".link" : ".management");
    part.side = config.node.pair.side;
    part.interfaces = {config.spares->interfaces[Index(network)]};
    part.service[Index(part.side)] = {*IpNetwork::Parse(config.self().On(network).ToString())};
    part.fence = config.kernel.fence;
  }
  return parts;
}

}  // namespace

absl::Status SideAddresses::Start(const Config& config, EventLog& log) {
  side_ = config.node.pair.side;
  for (const kernel::Config& part : PartsFor(config)) {
    auto network = kernel::Kernel::Start(part, log, [] {});
    if (!network.ok()) return network.status();
    networks_.push_back(*std::move(network));
  }
  return absl::OkStatus();
}

// The fence covers a process that stands still. One that runs removes the addresses too, or its requests for a router's
// MAC might be made in their name, and never get out.
void SideAddresses::SetTenure(Instant until, Instant now) {
  const bool changed = std::exchange(held_, now < until) != (now < until);
  for (const auto& network : networks_) {
    if (changed) network->HoldAddresses(side_, held_);
    network->SetFence(until);
  }
}

std::vector<kernel::Config> KernelPartsOfSide(const Config& config) {
  std::vector<kernel::Config> parts = PartsFor(config);
  parts.insert(parts.begin(), KernelPart(config));
  return parts;
}

absl::Status ClearSide(const Config& config) {
  absl::Status status;
  for (const kernel::Config& part : KernelPartsOfSide(config)) status.Update(kernel::Kernel::Clear(part));
  return status;
}

}  // namespace hitless::host
