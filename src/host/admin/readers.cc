#include "host/admin/readers.h"

#include <absl/algorithm/container.h>

namespace hitless::host {

Readers::Readers(const Config& config) : monitors_(config.monitors) {
  for (const Machine& machine : config.machines) machines_.push_back(machine.management);
  const sctp::Config& sctp = config.node.sctp;
  const auto add = [&](const std::vector<IpNetwork>& networks) {
    admits_anyone_ |= networks.empty();
    for (const IpNetwork& network : networks)
      (network.Contains(config.self().management) ? sites_ : peers_).push_back(network);
  };
  for (const sctp::NamedPeer& peer : sctp.peers) add(peer.addresses);
  for (const sctp::Listener& listener : sctp.listeners) add(listener.allow);
  for (const sctp::Permit& permit : sctp.permits) add(permit.allow);
  for (const sctp::Dial& dial : sctp.dials) {
    for (const IpAddress& address : dial.addresses) peers_.push_back(*IpNetwork::Parse(address.ToString()));
  }
}

bool Readers::Include(const IpAddress& caller, bool may_be_peer, bool is_neighbour) const {
  const auto has_caller = [&](const IpNetwork& network) { return network.Contains(caller); };
  if (absl::c_linear_search(machines_, caller)) return true;
  if (!monitors_.empty()) return absl::c_any_of(monitors_, has_caller);
  if (!may_be_peer) return true;
  if (absl::c_any_of(peers_, has_caller)) return false;
  return is_neighbour || (!admits_anyone_ && absl::c_none_of(sites_, has_caller));
}

}  // namespace hitless::host
