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
constexpr Duration kPatienceOfReading = 100us;
constexpr int kReadsInStep = 4;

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
  absl::Status status;
  for (const Side side : kSides) {
    if (side != sctp.side && !config.node.pair.adoption) continue;
    for (const IpAddress& local : sctp.addresses[Index(side)]) {
      status.Update(Open(local, sctp::Transport::kUdp, config.ports.sctp_udp));
      if (also_bare_ip || UsesBareIp(sctp)) status.Update(Open(local, sctp::Transport::kIp, 0));
    }
  }
  status.Update(OpenUplinks(KernelPart(config)));
  return status.ok() && config.packet_rings ? OpenRings(config) : status;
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

absl::Status PeerNetwork::OpenRings(const Config& config) {
  for (const kernel::Layout& layout : kernel::LayOut(KernelPart(config))) {
    std::vector<IpNetwork> networks = layout.service[0];
    networks.insert(networks.end(), layout.service[1].begin(), layout.service[1].end());
    for (const IpNetwork& network : networks) {
      for (const auto transport : {sctp::Transport::kUdp, sctp::Transport::kIp}) {
        const PeerSocket* const socket = Find(network.address, transport);
        if (!socket || rings_.contains(socket) || network.address.family() != Family::kIpv4) continue;
        if (auto status = OpenRings(*socket, layout.interface, config.ports.sctp_udp); !status.ok()) return status;
      }
    }
  }
  return absl::OkStatus();
}

// All or none, since a reload that fails leaves the gateway running.
absl::Status PeerNetwork::OpenRings(const PeerSocket& socket, const std::string& interface, uint16_t udp_port) {
  Rings rings;
  while (rings.send.size() < sender_.queue_count()) {
    auto send = FrameSender::Open(interface, udp_port);
    if (!send.ok()) return send.status();
    rings.send.push_back(*std::move(send));
  }
  auto receive = ReceiveRing::Open(interface, socket.local(), socket.transport(), udp_port);
  if (!receive.ok()) return receive.status();
  rings.receive = *std::move(receive);
  ReceiveRing* const ring = rings_.emplace(&socket, std::move(rings)).first->second.receive.get();
  AddIntake(
      ring->descriptor(), [ring](ReceiveSpace&, const PacketHandler& handler) { return ring->Receive(handler); },
      kBetweenReads);
  return absl::OkStatus();
}

void PeerNetwork::FollowInterfaces() {
  std::ranges::for_each(uplinks_, &Uplink::FollowInterface);
  for (const auto& [socket, rings] : rings_) {
    for (const auto& sender : rings.send) sender->FollowInterface();
    if (const absl::Status status = rings.receive->Attach(); !status.ok()) {
      log_.Write(Severity::kAlarm, "address_failed", std::string(status.message()));
    }
  }
}

Intake& PeerNetwork::AddIntake(int descriptor, Intake::Read read, Duration between_reads) {
  Intake& intake = *intakes_.emplace_back(
      std::make_unique<Intake>(descriptor, std::move(read), between_reads, loop_, space_, handler_));
  readers_
      .emplace_back(pool_, kPatienceOfReading,
                    [this, &intake, between_reads] { return ReadForLoop(intake, between_reads); })
      .Wake();
  return intake;
}

absl::Status PeerNetwork::Open(const IpAddress& local, sctp::Transport transport, uint16_t udp_port) {
  if (Find(local, transport)) return absl::OkStatus();
  absl::StatusOr<PeerSocket> socket = PeerSocket::Open(local, transport, udp_port, sender_.queue_count(), log_);
  if (!socket.ok()) return socket.status();
  const PeerSocket& opened = sockets_.emplace_back(*std::move(socket));
  const auto add_intake = [&](PeerSocket::Queue queue, Duration between_reads) {
    return &AddIntake(opened.descriptor(queue), std::bind_front(&PeerSocket::Receive, &opened, queue), between_reads);
  };
  add_intake(PeerSocket::Queue::kEstablished, kBetweenReads);
  heartbeat_intakes_.push_back(add_intake(PeerSocket::Queue::kHeartbeats, kBetweenReadsOfHeartbeats));
  for (const auto queue : {PeerSocket::Queue::kInits, PeerSocket::Queue::kCookies}) {
    handshake_watches_.emplace_back(loop_, opened.descriptor(queue), Urgency::kLoad,
                                    [this, &opened, queue] { ReceiveHandshakes(opened, queue); });
  }
  if (transport == sctp::Transport::kIp) {
    error_watches_.emplace_back(loop_, opened.error_descriptor(), Urgency::kLoad,
                                [this, &opened] { opened.ReceiveErrors(on_protocol_unreachable_); });
  }
  return absl::OkStatus();
}

void PeerNetwork::ReceiveHandshakes(const PeerSocket& socket, PeerSocket::Queue queue) {
  const bool inits = queue == PeerSocket::Queue::kInits;
  const bool rationed = pace_.rations_handshakes;
  Instant& served_at = served_at_[static_cast<size_t>(queue)];
  const Instant now = Now();
  if (rationed && now < served_at + node::Pace::kRationEvery) return;
  served_at = now;
  const int share = inits ? node::TurnShares::kInits : node::TurnShares::kCookies;
  size_t count = 0;
  do {
    count =
        socket.Receive(queue, space_, [this](auto datagrams) { sctp::SortedPackets::ReadAll(datagrams, handler_); });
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
  const auto rings = rings_.find(&socket);
  FrameSender* const frames = rings == rings_.end() ? nullptr : rings->second.send[queue].get();
  return {{}, socket.sender(queue), mark, frames, sender_.opening()};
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
    sender_.Queue({{bare, fragment}, way.socket, mark, nullptr, sender_.opening()});
  }
}

void PeerNetwork::SetPace(const node::Pace& pace, bool heartbeats_may_wait) {
  pace_ = pace;
  sender_.set_wait_for_company(pace.wait_for_company);
  sender_.set_in_gso_batches(pace.heavy);
  const bool offloads = pace.offloads_receiving && pool_.has_workers();
  for (const auto& intake : intakes_) {
    using enum Intake::Mode;
    const bool may_wait = heartbeats_may_wait && std::ranges::count(heartbeat_intakes_, intake.get()) > 0;
    intake->SetMode(offloads ? kOffloaded : may_wait ? kPolled : kWatched);
  }
  if (offloads_ != offloads && !offloads_.exchange(offloads)) std::ranges::for_each(readers_, &Pool::Job::Wake);
}

void PeerNetwork::PollHeartbeats() {
  const Instant now = Now();
  for (Intake* const intake : heartbeat_intakes_) intake->Poll(now);
}

Instant PeerNetwork::ReadForLoop(Intake& intake, Duration between_reads) {
  thread_local ReceiveSpace space;
  if (!offloads_) return kNever;
  for (int reads = 0; reads < kReadsInStep; ++reads) {
    if (!intake.ReadForLoop(space)) return Pool::TickAfter(Now() + between_reads);
  }
  return kLongAgo;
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

Instant PeerNetwork::OldestHelperRead() const {
  Instant oldest = kNever;
  for (const auto& intake : intakes_) oldest = std::min(oldest, intake->helper_read_at());
  return oldest;
}

const PeerSocket* PeerNetwork::Find(const IpAddress& local, sctp::Transport transport) const {
  const auto found = std::find_if(sockets_.begin(), sockets_.end(),
                                  [&](const PeerSocket& socket) { return socket.Serves(local, transport); });
  return found == sockets_.end() ? nullptr : &*found;
}

}  // namespace hitless::host
