#include "site/drawn_site.h"

#include "sctp/types/addresses.h"

namespace hitless::sim {
namespace {

constexpr uint16_t kFirstListenersPort = 2905;
constexpr uint16_t kFirstPeersPort = 5000;
constexpr uint16_t kFirstDialsPort = 6000;

sctp::Transport DrawTransport(Dice& dice) { return dice.OneOf({sctp::Transport::kUdp, sctp::Transport::kIp}); }

// Whatever the configuration allows: all addresses, those of one network, or with adoption some of one machine's.
std::vector<IpAddress> DrawLocalAddresses(Dice& dice, const Plan& plan) {
  const auto& addresses = plan.config.sctp.addresses;
  if (dice.Percent(45)) return {};
  const size_t network = dice.Below(addresses.front().size());
  if (!plan.config.pair.adoption || dice.Percent(20)) return {addresses.front()[network], addresses.back()[network]};
  const std::vector<IpAddress>& of_side = addresses[dice.Below(addresses.size())];
  return dice.Percent(50) ? of_side : std::vector{of_side[network]};
}

void DrawListeners(Dice& dice, Plan& plan) {
  std::vector<sctp::Listener>& listeners = plan.config.sctp.listeners;
  const sctp::Listener model = listeners.front();
  listeners.clear();
  for (size_t left = dice.Between(1, 5); left > 0; --left) {
    sctp::Listener listener = model;
    listener.port = static_cast<uint16_t>(kFirstListenersPort + dice.Below(3));
    listener.transport = DrawTransport(dice);
    listener.local_addresses = DrawLocalAddresses(dice, plan);
    const auto is_same = [&](const sctp::Listener& other) {
      return other.port == listener.port && other.transport == listener.transport;
    };
    if (std::ranges::none_of(listeners, is_same)) listeners.push_back(std::move(listener));
  }
}

void AddDial(Dice& dice, Plan& plan, PeerProfile& peer) {
  sctp::Config& config = plan.config.sctp;
  const sctp::Listener& model = config.listeners.front();
  config.dials.push_back({.addresses = peer.addresses,
                          .port = peer.port,
                          .local_port = static_cast<uint16_t>(kFirstDialsPort + config.dials.size()),
                          .transport = DrawTransport(dice),
                          .application = model.application,
                          .redial_after = 200ms,
                          .group = model.group,
                          .local_addresses = DrawLocalAddresses(dice, plan)});
  peer.over_udp = config.dials.back().transport == sctp::Transport::kUdp;
}

void ChooseListener(Dice& dice, const sctp::Config& config, PeerProfile& peer) {
  const sctp::Listener& listener = config.listeners[dice.Below(config.listeners.size())];
  peer.service_port = listener.port;
  peer.over_udp = listener.transport == sctp::Transport::kUdp;
  const auto is_barred = [&](const IpAddress& ours) { return sctp::SideOf(config, ours) == peer.barred; };
  if (!listener.local_addresses.empty() && std::ranges::all_of(listener.local_addresses, is_barred))
    peer.barred.reset();
}

// With RFC 9260's timers and no quick failover, only a moved address or a Set-Primary steers a peer within 3 s. So it
// has those only where it loses no other packet: see DrawBarePeers.
void DrawTimers(Dice& dice, const Plan& plan, PeerProfile& host) {
  const bool may_be_slow = plan.config.pair.adoption && plan.signaling == Signaling::kOne && plan.first_loss == 0;
  if (!may_be_slow || dice.Percent(50)) return;
  host.sack_delay = 200ms;
  host.rto_min = 1s;
  host.rto_max = 60s;
  host.heartbeat_interval = 30s;
  host.give_up_after = 6min;
  host.quick_failover = false;
}

void AddHost(Dice& dice, Plan& plan, PeerProfile host) {
  DrawTimers(dice, plan, host);
  host.offers_asconf = dice.Percent(40);
  if (plan.config.pair.adoption && dice.Percent(35))
    host.wall = dice.OneOf({Wall::kDropsUnasked, Wall::kRejectsUnasked, Wall::kOnlyDialled});
  if (host.wall == Wall::kOnlyDialled)
    host.barred = dice.OneOf<std::optional<Side>>({std::nullopt, Side::kA, Side::kB});
  if (host.wall != Wall::kNone && plan.signaling == Signaling::kOne) host.addresses.resize(1);
  for (size_t left = dice.Between(1, 3); left > 0; --left) {
    PeerProfile& peer = plan.peers.emplace_back(host);
    peer.port = static_cast<uint16_t>(kFirstPeersPort + plan.peers.size() - 1);
    peer.listens = host.wall == Wall::kNone && dice.Percent(25);
    peer.listens ? AddDial(dice, plan, peer) : ChooseListener(dice, plan.config.sctp, peer);
  }
}

}  // namespace

Plan DrawSite(Dice& dice) {
  Plan plan = Plan::Draw(dice, Class::kSingle);
  sctp::Config& config = plan.config.sctp;
  if (config.receive_memory < kMiB) return DrawSite(dice);
  plan.has_drawn_site = true;
  plan.config.pair.adoption |= plan.signaling != Signaling::kOneEach && dice.Percent(75);
  plan.has_firewalls = dice.Percent(25);
  plan.between_upsets = dice.OneOf({0ms, 0ms, 1500ms});
  if (dice.Percent(50)) {  // The operator has said that there is no NAT before the pair.
    for (const auto& of_side : config.addresses) {
      for (const IpAddress& address : of_side) config.public_addresses.emplace_back(address, address);
    }
  }
  DrawListeners(dice, plan);
  config.dials.clear();
  for (const PeerProfile& host : std::exchange(plan.peers, {})) AddHost(dice, plan, host);
  if (std::ranges::all_of(plan.peers, [](const PeerProfile& peer) { return peer.rto_min < 1s; }) && dice.Percent(70)) {
    for (sctp::Listener& listener : config.listeners) listener.group.peer_failover = 1s;
    for (sctp::Dial& dial : config.dials) dial.group.peer_failover = 1s;
  }
  return plan;
}

}  // namespace hitless::sim
