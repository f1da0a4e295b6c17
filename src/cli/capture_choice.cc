#include "cli/capture_choice.h"

#include <algorithm>

#include "wire/init.h"
#include "wire/ip.h"
#include "wire/packet.h"

namespace hitless::cli {
namespace {

constexpr size_t kMostChosenFlows = 1'000'000;  // Anybody may send handshakes.

// RFC 9260, 5.1.2.
std::vector<IpAddress> AddressesInHandshake(ByteView bytes) {
  std::vector<IpAddress> addresses;
  const std::optional<wire::Packet> packet = wire::Packet::Parse(bytes);
  if (!packet) return addresses;
  const wire::Chunk first = *packet->chunks.begin();
  if (first.type() != wire::ChunkType::kInit && first.type() != wire::ChunkType::kInitAck) return addresses;
  const std::optional<wire::Init> init = wire::Init::Parse(first);
  for (const wire::Parameter parameter : init ? init->parameters : wire::Parameters()) {
    if (const std::optional<IpAddress> address = wire::ParseAddress(parameter)) addresses.push_back(*address);
  }
  return addresses;
}

}  // namespace

CaptureChoice::CaptureChoice(const host::Config& config, Selection selection, const Json& chosen, const Json& all)
    : selection_(std::move(selection)), chosen_(FlowsOf(chosen)), listed_(FlowsOf(all)) {
  if (const std::optional<IpNetwork> network = IpNetwork::Parse(selection_.peer)) peer_ = {*network};
  for (const sctp::NamedPeer& named : config.node.sctp.peers) {
    if (named.name == selection_.peer) peer_ = named.addresses;
  }
  for (const host::Machine& machine : config.machines) {
    for (const IpNetwork& service : machine.service) own_.insert(service.address);
  }
}

bool CaptureChoice::IsShownByPackets(const Selection& selection) {
  return selection == Selection{.peer = selection.peer, .port = selection.port};
}

std::set<CaptureChoice::Flow> CaptureChoice::FlowsOf(const Json& associations) {
  std::set<Flow> flows;
  for (const Json& each : associations) {
    for (const Json& path : each.at("paths")) {
      const IpAddress address = IpAddress::Parse(Text(path.at("address"))).value_or(IpAddress{});
      flows.emplace(address, each.at("peer_port"), each.at("local_port"));
    }
  }
  return flows;
}

bool CaptureChoice::IsPeer(const IpAddress& address) const {
  return selection_.peer.empty() ||
         std::ranges::any_of(peer_, [&](const IpNetwork& each) { return each.Contains(address); });
}

CaptureChoice::Fate CaptureChoice::Judge(ByteView ip_packet) {
  if (selection_ == Selection{}) return Fate::kKept;
  const auto ip = wire::IpHeaders::Parse(ip_packet);
  if (!ip || ip_packet.size() < ip->size() + wire::CommonHeader::kSize) return Fate::kLeftOut;
  const ByteView packet = ip_packet.subspan(ip->size());
  const auto ports = wire::CommonHeader::Read(packet);
  const Flow inbound = {ip->source, ports.source_port, ports.destination_port};
  const Flow outbound = {ip->destination, ports.destination_port, ports.source_port};
  const bool is_from_peer = own_.contains(ip->destination);
  const Fate unlisted = JudgeUnlisted(is_from_peer ? inbound : outbound, packet, is_from_peer);
  return chosen_.contains(inbound) || chosen_.contains(outbound) ? Fate::kKept : unlisted;
}

// A handshake shows which other addresses its sender will use.
CaptureChoice::Fate CaptureChoice::JudgeUnlisted(const Flow& flow, ByteView sctp_packet, bool is_from_peer) {
  const auto& [address, peer_port, local_port] = flow;
  if (!selection_.ids.empty() || listed_.contains(flow)) return Fate::kLeftOut;
  if (selection_.port != 0 && selection_.port != peer_port && selection_.port != local_port) return Fate::kLeftOut;
  std::vector<IpAddress> addresses = is_from_peer ? AddressesInHandshake(sctp_packet) : std::vector<IpAddress>();
  addresses.push_back(address);
  if (std::ranges::none_of(addresses, std::bind_front(&CaptureChoice::IsPeer, this))) return Fate::kLeftOut;
  if (!IsShownByPackets(selection_)) return Fate::kUndecided;
  for (const IpAddress& each : addresses) {
    if (IsPeer(each)) continue;
    if (chosen_.size() >= kMostChosenFlows) return Fate::kUndecided;
    chosen_.emplace(each, peer_port, local_port);
  }
  return Fate::kKept;
}

}  // namespace hitless::cli
