#include "host/packets/peer_network.h"

#include <algorithm>

#include "host/config/parts.h"
#include "host/kernel/layout.h"
#include "sctp/state/control.h"
#include "wire/ip_fragments.h"

namespace hitless::host {
namespace {

// A read of a socket that was empty a moment ago would bring the loop a batch of one or two.
constexpr Duration kBetweenReads = 100us;
constexpr Duration kBetweenReadsOfHeartbeats = 3ms;

// Raw sockets need a privilege, so they are opened only if they are wanted.
bool UsesBareIp(const sctp::Config& config) {
  const auto bare = [](const auto& service) { return service.transport == sctp::Transport::kIp; };
  return std::any_of(config.listeners.begin(), config.listeners.end(), bare) ||
         std::any_of(config.dials.begin(), config.dials.end(), bare) ||
         std::any_of(config.permits.begin(), config.permits.end(), bare);
}

}  // namespace

PeerNetwork::PeerNetwork(Pool& pool, EventLoop& loop, EventLog& log, BatchHandler handler,
                         std::function<void(const sctp::Datagram&)> on_protocol_unreachable)
    : pool_(pool),
      loop_(loop),
      log_(log),
      handler_([this, handler = std::move(handler)](std::unique_ptr<sctp::SortedPackets> packets) {
        received_ += packets->datagrams().size();
        return handler(std::move(packets));
      }),
      on_protocol_unreachable_(std::move(on_protocol_unreachable)),
      sender_(pool, log) {}

absl::Status PeerNetwork::Open(const Config& config, bool also_bare_ip) {
  const sctp::Config& sctp = config.node.sctp;
  if (sockets_.empty() && !rings_) LoadRings();
  absl::Status status;
  for (const Side side : kSides) {
    if (side != sctp.side && !config.node.pair.adoption) continue;
    for (const IpAddress& local : sctp.addresses[Index(side)]) {
      const int vrf = kernel::VrfOf(KernelPart(config), local);
      status.Update(Open(local, sctp::Transport::kUdp, config.ports.sctp_udp, vrf));
      if (also_bare_ip || UsesBareIp(sctp)) status.Update(Open(local, sctp::Transport::kIp, 0, vrf));
    }
  }
  status.Update(OpenUplinks(KernelPart(config)));
  return status;
}

absl::Status PeerNetwork::OpenUplinks(const kernel::Config& config) {
  if (!config.bgp_backup) return absl::OkStatus();
  mates_addresses_ = config.service[Index(Other(config.side))];
  for (size_t index = uplinks_.size(); index < config.routers.size(); ++index) {
    const IpAddress& local = config.service[Index(config.side)][index].address;
    absl::StatusOr<Uplink> uplink = Uplink::Open(config.interfaces[index], local, config.routers[index]);
    if (!uplink.ok()) return uplink.status();
    uplinks_.push_back(*std::move(uplink));
  }
  return absl::OkStatus();
}

void PeerNetwork::LoadRings() {
  absl::StatusOr<std::unique_ptr<PacketRings>> rings = PacketRings::Load();
  if (!rings.ok()) {
    return log_.Write(Severity::kInfo, "no_packet_rings",
                      "The peers' packets come through sockets, which takes more processor time. Rings need CAP_BPF: " +
                          std::string(rings.status().message()) + ".");
  }
  rings_ = *std::move(rings);
  for (const PacketQueue queue : std::span(kPacketQueues).subspan(1)) ReadFrom(rings_->source(queue), queue);
}

void PeerNetwork::FollowInterfaces() { std::ranges::for_each(uplinks_, &Uplink::FollowInterface); }

absl::Status PeerNetwork::Open(const IpAddress& local, sctp::Transport transport, uint16_t udp_port, int vrf) {
  if (Find(local, transport)) return absl::OkStatus();
  auto socket = PeerSocket::Open(local, transport, udp_port, sender_.queue_count(), log_, rings_.get(), vrf);
  if (!socket.ok()) return socket.status();
  if (transport == sctp::Transport::kIp) {
    if (absl::Status status = omitted_checksums_.Watch(local); !status.ok()) return status;
  }
  const PeerSocket& opened = sockets_.emplace_back(*std::move(socket));
  for (const PacketQueue queue : opened.queues()) {
    const bool has_errors = queue == PacketQueue::kInits && transport == sctp::Transport::kIp;
    ReadFrom(opened.source(queue), queue, has_errors ? &opened : nullptr);
  }
  return absl::OkStatus();
}

void PeerNetwork::ReadFrom(PacketSource source, PacketQueue queue, const PeerSocket* with_errors) {
  source = omitted_checksums_.FillingIn(std::move(source));
  if (queue == PacketQueue::kInits || queue == PacketQueue::kCookies) {
    handshake_watches_.emplace_back(loop_, source.descriptor, Urgency::kLoad,
                                    std::bind_front(&PeerNetwork::ReceiveHandshakes, this, source, queue, with_errors));
    return;
  }
  const Duration between_reads = queue == PacketQueue::kHeartbeats ? kBetweenReadsOfHeartbeats : kBetweenReads;
  Intake& intake = *intakes_.emplace_back(
      std::make_unique<Intake>(std::move(source), between_reads, pool_, loop_, space_, handler_));
  if (queue == PacketQueue::kHeartbeats) heartbeat_intakes_.push_back(&intake);
}

void PeerNetwork::ReceiveHandshakes(const PacketSource& source, PacketQueue queue, const PeerSocket* with_errors) {
  const bool inits = queue == PacketQueue::kInits;
  const bool rationed = pace_.rations_handshakes;
  Instant& served_at = served_at_[static_cast<size_t>(queue)];
  const Instant now = Now();
  if (rationed && now < served_at + flow::Pace::kRationEvery) return;
  served_at = now;
  if (with_errors) with_errors->ReceiveErrors(on_protocol_unreachable_);
  const int share = inits ? flow::TurnShares::kInits : flow::TurnShares::kCookies;
  size_t count = 0;
  do {
    count = source.read(space_, [this](auto datagrams) { sctp::SortedPackets::ReadAll(datagrams, handler_); });
  } while (count == ReceiveSpace::kSlots && !rationed && loop_.has_time(share));
}

void PeerNetwork::Send(const sctp::Datagram& datagram, uint32_t mark) {
  if (const PeerSocket* socket = Find(datagram.route.local, datagram.route.transport)) {
    if (const Uplink* uplink = UplinkToMate(datagram.route))
      return SendWithHeaders(*socket, datagram, mark, {uplink->descriptor(), uplink->router(), uplink->ReadMtu()});
    if (datagram.mtu != 0 && socket->fragment_sender() >= 0)
      return SendWithHeaders(*socket, datagram, mark, {socket->fragment_sender(), datagram.route.remote, datagram.mtu});
    OutgoingPacket packet = BlankPacket(*socket, sender_.QueueFor(datagram.route.remote), mark);
    packet.datagram = datagram;
    sender_.Queue(packet);
  } else {
    log_.Write(Severity::kAlarm, "no_socket",
               "This machine cannot send from " + datagram.route.local.ToString() +
                   " over an association's transport; do both machines have the same configuration?");
  }
}

void PeerNetwork::SendAll(const sctp::SharedPackets& packets, uint32_t mark) {
  const PeerSocket* const socket = Find(packets->local, packets->transport);
  if (!socket) return Send(packets->datagrams.front(), mark);  // That reports it.
  sender_.QueueAll(packets, [&](unsigned queue) { return BlankPacket(*socket, queue, mark); });
}

OutgoingPacket PeerNetwork::BlankPacket(const PeerSocket& socket, unsigned queue, uint32_t mark) {
  return {{}, socket.sender(queue), mark, sender_.opening(), /*owns_socket=*/true};
}

const Uplink* PeerNetwork::UplinkToMate(const sctp::Route& route) const {
  if (std::ranges::count(mates_addresses_, route.remote, &IpNetwork::address) == 0) return nullptr;
  const auto found = std::ranges::find(uplinks_, route.local, &Uplink::local);
  return found == uplinks_.end() ? nullptr : &*found;
}

void PeerNetwork::SendWithHeaders(const PeerSocket& socket, const sctp::Datagram& datagram, uint32_t mark,
                                  const RawWay& way) {
  const sctp::Route& route = datagram.route;
  wire::IpEnvelope envelope{
      .source = route.local, .destination = route.remote, .dscp = datagram.dscp, .identification = ++last_fragmented_};
  if (datagram.hop_limit != 0) envelope.hop_limit = datagram.hop_limit;
  if (route.transport == sctp::Transport::kUdp) envelope.udp = {socket.udp_port(), route.remote_udp_port};
  const sctp::Route bare{.local = route.local, .remote = way.routed_as, .transport = sctp::Transport::kIp};
  const uint16_t mtu = std::max(way.mtu, sctp::kMinPathMtu);
  for (const Bytes& fragment : wire::CutIntoFragments(envelope, datagram.packet, mtu)) {
    sender_.Queue({{bare, fragment}, way.socket, mark, sender_.opening()});
  }
}

void PeerNetwork::SetPace(const flow::Pace& pace, bool heartbeats_may_wait) {
  pace_ = pace;
  sender_.set_wait_for_company(pace.wait_for_company);
  sender_.set_in_gso_batches(pace.heavy);
  const bool offloads = pace.offloads_receiving && pool_.has_workers();
  for (const auto& intake : intakes_) {
    using enum Intake::Mode;
    const bool may_wait = heartbeats_may_wait && std::ranges::count(heartbeat_intakes_, intake.get()) > 0;
    intake->SetMode(offloads ? kOffloaded : may_wait ? kPolled : kWatched);
  }
}

void PeerNetwork::PollHeartbeats() {
  const Instant now = Now();
  for (Intake* const intake : heartbeat_intakes_) intake->Poll(now);
}

void PeerNetwork::WatchBacklog(Instant now) {
  if (sender_.packets_queued() >= marked_ + sender_.backlog()) {
    marked_ = sender_.packets_queued();
    marked_at_ = now;
  }
}

Duration PeerNetwork::Behind(Instant now) const {
  Duration longest{};
  for (const auto& intake : intakes_) longest = std::max(longest, intake->wait(now));
  return longest;
}

Duration PeerNetwork::WaitForThreads(Instant now) const {
  Duration longest = now - std::min(marked_at_, now);
  for (const auto& intake : intakes_) longest = std::max(longest, intake->WaitForPool(now));
  return longest;
}

const PeerSocket* PeerNetwork::Find(const IpAddress& local, sctp::Transport transport) const {
  const auto found = std::find_if(sockets_.begin(), sockets_.end(),
                                  [&](const PeerSocket& socket) { return socket.Serves(local, transport); });
  return found == sockets_.end() ? nullptr : &*found;
}

}  // namespace hitless::host
