#include "site/segment.h"

#include "sctp/standby.h"
#include "sctp/types/addresses.h"
#include "site/gateway.h"

namespace hitless::sim {

constexpr uint16_t kUdpPort = 9899;
constexpr Duration kNeighbourTimeout = 1s;

Side Segment::SideOf(const IpAddress& address) const { return address.octets.back() == 1 ? Side::kA : Side::kB; }

Action Segment::Begin(Cut cut) {
  return [this, place = cuts_.insert(cuts_.end(), std::move(cut))] { cuts_.erase(place); };
}

bool Segment::Passes(const Machine& machine, size_t network, const PeerProfile* peer, bool inbound, size_t size) const {
  const auto stops = [&](const Cut& cut) {
    if (cut.spares_up_to > 0 && size <= cut.spares_up_to) return false;
    if (cut.spares_percent > 0 && (!peer || run_.dice.Percent(cut.spares_percent))) return false;
    const auto is_named = [&](const Remote* each) { return peer && each->profile().port == peer->port; };
    return (inbound ? cut.inbound : cut.outbound) && cut.side.value_or(machine.side()) == machine.side() &&
           cut.network.value_or(network) == network && (cut.peers.empty() || std::ranges::any_of(cut.peers, is_named));
  };
  return IsOn(signaling_, machine.side(), network) && std::ranges::none_of(cuts_, stops);
}

bool Segment::FirewallDrops(const Machine& machine, bool inbound, const sctp::Route& route, ByteView packet) const {
  Reader header(packet);
  const uint16_t source = header.U16(), destination = header.U16();
  return firewall_drops &&
         firewall_drops({machine, inbound, route, inbound ? destination : source, inbound ? source : destination});
}

bool Segment::CarriesBroadcast(const Machine& from, const Machine& to) const {
  for (size_t network = 0; network < kMostNetworks; ++network) {
    if (Passes(from, network, nullptr, /*inbound=*/false) && Passes(to, network, nullptr, /*inbound=*/true))
      return fabric_.Connects({Wire::kPeers, from.place, to.place});
  }
  return false;
}

void Segment::FromPeer(const PeerProfile& peer, const IpAddress& to, const Packet& packet) {
  if (first_loss_ > 0 && LosesFirst(packet)) return;
  peer.barred != SideOf(to) && walls_[peer.port].LetsOut(peer.wall, to, packet)
      ? Deliver(peer, to, packet)
      : run_.Count("wall: stopped a packet from a peer");
}

void Segment::ToPeer(Remote& peer, const IpAddress& from, const Bytes& bytes) {
  const PeerProfile& profile = peer.profile();
  if (walls_[profile.port].LetsIn(profile.wall, from)) return peer.OnPacket(from, bytes);
  run_.Count("wall: stopped a packet to a peer");
  const Packet packet = Packet::Parse(bytes).value();
  if (profile.wall != Wall::kRejectsUnasked || !packet.Has(ChunkType::kHeartbeat)) return;
  run_.Count("wall: rejected a heartbeat");
  Deliver(profile, from,
          {packet.destination_port, packet.source_port, packet.tag, {{ChunkType::kAbort, kTagReflected}}});
}

void Segment::Deliver(const PeerProfile& peer, const IpAddress& to, const Packet& packet) {
  const Side addresses = SideOf(to);
  const size_t network = NetworkOf(to);
  const size_t source = signaling_ == Signaling::kOne ? Index(addresses) % peer.addresses.size() : network;
  const sctp::Route route{to, peer.addresses[source], peer.over_udp ? kUdpPort : uint16_t{0},
                          peer.over_udp ? sctp::Transport::kUdp : sctp::Transport::kIp};
  const Bytes bytes = packet.Build();
  const uint16_t port = peer.port;
  const Machine* owner = Resolve(addresses, network);
  // A host still receives at an address that it has just given up: see AddressKeeper.
  const Instant lingers_until = neighbours_[Index(addresses)][network].confirmed + 50ms;
  for (Machine* machine : machines_) {
    // Only a machine that shadows announces the MAC that both listen to.
    const bool shadowing = machine->config.pair.shadowing && (!owner || owner->config.pair.shadowing);
    if ((machine != owner && !shadowing) || !Passes(*machine, network, &peer, /*inbound=*/true, bytes.size())) continue;
    fabric_.Carry({Wire::kPeers, Place::kElsewhere, machine->place}, [=, this] {
      const bool receives = machine->holds_addresses[Index(addresses)] || run_.now() < lingers_until;
      if (!machine->gateway() || !(shadowing || receives)) return;
      if (FirewallDrops(*machine, /*inbound=*/true, route, bytes)) return;
      if (machine->firewall && !machine->firewall->LetsIn(route.local, port, *Packet::Parse(bytes))) {
        return run_.Count("wall: stopped a packet to a gateway");
      }
      machine->gateway()->OnPacket(route, bytes);
    });
  }
}

void Segment::FromMachine(Machine& machine, const sctp::Datagram& datagram) {
  if (!machine.FenceIsOpen()) return run_.Count("fence: stopped a packet");
  const sctp::Route& route = datagram.route;
  if (FirewallDrops(machine, /*inbound=*/false, route, datagram.packet)) return;
  if (sctp::SideOf(machine.config.sctp, route.remote)) return ToMate(machine, datagram);
  // The sockets can send from any service address, but without adoption only a probe is meant to.
  if (!machine.holds_addresses[Index(SideOf(route.local))] && !machine.config.pair.adoption &&
      !sctp::IsLoneHeartbeat(datagram))
    return run_.Count("kernel: source address not held");
  const auto has_address = [&](const Remote* peer) {
    const auto& addresses = peer->profile().addresses;
    return std::find(addresses.begin(), addresses.end(), route.remote) != addresses.end() &&
           peer->profile().over_udp == (route.transport == sctp::Transport::kUdp);
  };
  const uint16_t port = Reader(datagram.packet.subspan(2)).U16();
  auto found = std::ranges::find_if(
      peers_, [&](const Remote* peer) { return has_address(peer) && peer->profile().port == port; });
  if (found == peers_.end()) found = std::ranges::find_if(peers_, has_address);  // An idle peer is probed at port 9.
  run_.Require(found != peers_.end(), "a packet went to {}, which is no peer on that transport",
               route.remote.ToString());
  run_.Require(!(*found)->profile().over_udp || route.remote_udp_port == kUdpPort, "a packet went to the wrong port");
  if (machine.firewall)
    machine.firewall->OnSent(route.local, (*found)->profile().port, *Packet::Parse(datagram.packet));
  // The kernel chooses the network by the destination, whatever the source.
  if (!Passes(machine, NetworkOf(route.remote), &(*found)->profile(), /*inbound=*/false, datagram.packet.size()))
    return;
  if (first_loss_ > 0 && LosesFirst(Packet::Parse(datagram.packet).value_or(Packet{}))) return;
  Action arrive = [this, peer = *found, from = route.local,
                   bytes = Bytes(datagram.packet.begin(), datagram.packet.end())] { ToPeer(*peer, from, bytes); };
  if (const Duration delay = holds_up ? holds_up(machine) : 0s; delay > 0s) return run_.After(delay, std::move(arrive));
  fabric_.Carry({Wire::kPeers, machine.place, Place::kElsewhere}, std::move(arrive));
}

void Segment::ToMate(Machine& from, const sctp::Datagram& datagram) {
  const sctp::Route route{datagram.route.remote, datagram.route.local, datagram.route.remote_udp_port,
                          datagram.route.transport};
  const Side addresses = SideOf(route.local);
  const size_t network = NetworkOf(route.local);
  const Bytes bytes(datagram.packet.begin(), datagram.packet.end());
  const PeerProfile stranger{};
  Machine* const mate = Resolve(addresses, network);
  if (mate == nullptr || from.holds_addresses[Index(addresses)] ||
      !Passes(from, network, &stranger, /*inbound=*/false, bytes.size()) ||
      !Passes(*mate, network, &stranger, /*inbound=*/true, bytes.size()) ||
      FirewallDrops(*mate, /*inbound=*/true, route, bytes) ||
      !fabric_.Connects({Wire::kPeers, from.place, Place::kElsewhere}))
    return;
  fabric_.Carry({Wire::kPeers, Place::kElsewhere, mate->place}, [=] {
    if (mate->gateway() && mate->holds_addresses[Index(addresses)]) mate->gateway()->OnPacket(route, bytes);
  });
}

bool Segment::LosesFirst(const Packet& packet) {
  const auto data = std::find_if(packet.chunks.begin(), packet.chunks.end(),
                                 [](const Chunk& chunk) { return chunk.type == ChunkType::kData; });
  if (data == packet.chunks.end()) return false;
  const PeerTsn tsn{Reader(data->value).U32()};
  PeerTsn& highest = highest_tsn_.try_emplace(packet.tag, tsn - 1).first->second;
  const bool first = tsn > highest;
  if (first) highest = {Reader(packet.chunks.back().value).U32()};
  return first && run_.dice.Percent(first_loss_);
}

bool Segment::Answers(const Machine& machine, Side addresses) const {
  return Answers(machine, addresses, 0) || Answers(machine, addresses, 1);
}

bool Segment::Answers(const Machine& machine, Side addresses, size_t network) const {
  if (!Passes(machine, network, nullptr, true) || !Passes(machine, network, nullptr, false)) return false;
  const Path path{Wire::kPeers, machine.place, Place::kElsewhere};
  return machine.holds_addresses[Index(addresses)] && machine.FenceIsOpen() && fabric_.Connects(path) &&
         fabric_.Connects(path.reversed());
}

void Segment::Announce(Machine& machine, Side addresses) {
  if (!machine.FenceIsOpen() || !fabric_.Connects({Wire::kPeers, machine.place, Place::kElsewhere})) return;
  for (size_t network = 0; network < kMostNetworks; ++network) {
    if (Passes(machine, network, nullptr, /*inbound=*/false))
      neighbours_[Index(addresses)][network] = {&machine, run_.now()};
  }
}

// An entry outlives its truth for a while, unless an announcement replaces it.
Machine* Segment::Resolve(Side addresses, size_t network) {
  Neighbour& neighbour = neighbours_[Index(addresses)][network];
  if (neighbour.machine && Answers(*neighbour.machine, addresses, network)) neighbour.confirmed = run_.now();
  if (run_.now() - neighbour.confirmed < kNeighbourTimeout) return neighbour.machine;
  for (Machine* machine : machines_) {
    if (Answers(*machine, addresses, network)) neighbour = {machine, run_.now()};
  }
  return neighbour.machine;
}

}  // namespace hitless::sim
