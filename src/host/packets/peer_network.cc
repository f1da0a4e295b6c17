#include "host/packets/peer_network.h"

#include <algorithm>

namespace hitless::host {
namespace {

// What a queue of handshakes gets of the loop. They are answered at once, so while sending is behind they are rationed,
// or they would have all of it.
struct Share {
  int percent_of_turn;
  size_t rationed_at_backlog;
};

// A peer takes a slow handshake for the path's round trip, and is then slow to leave that path when it dies. The INIT's
// wait counts double, so in an avalanche the INITs go first.
constexpr Share kInitsShare = {40, 2048};
constexpr Share kCookiesShare = {10, 512};
constexpr Duration kRationEvery = 4ms;

// Raw sockets need a privilege, so they are opened only if they are wanted.
bool UsesBareIp(const sctp::Config& config) {
  const auto bare = [](const auto& service) { return service.transport == sctp::Transport::kIp; };
  return std::any_of(config.listeners.begin(), config.listeners.end(), bare) ||
         std::any_of(config.dials.begin(), config.dials.end(), bare) ||
         std::any_of(config.permits.begin(), config.permits.end(), bare);
}

}  // namespace

PeerNetwork::PeerNetwork(unsigned shards, EventLoop& loop, EventLog& log, PacketHandler handler,
                         std::function<void(const sctp::Datagram&)> on_protocol_unreachable)
    : loop_(loop),
      log_(log),
      has_receiver_(shards > 2),
      handler_([this, handler = std::move(handler)](std::span<const sctp::Datagram> datagrams) {
        received_ += datagrams.size();
        handler(datagrams);
      }),
      on_protocol_unreachable_(std::move(on_protocol_unreachable)),
      sender_(shards - 1 - has_receiver_, log) {}

absl::Status PeerNetwork::Open(const Config& config) {
  const sctp::Config& sctp = config.node.sctp;
  absl::Status status;
  for (const Side side : kSides) {
    if (side != sctp.side && !config.node.pair.adoption) continue;
    for (const IpAddress& local : sctp.addresses[Index(side)]) {
      status.Update(Open(local, sctp::Transport::kUdp, config.ports.sctp_udp));
      if (UsesBareIp(sctp)) status.Update(Open(local, sctp::Transport::kIp, 0));
    }
  }
  return status;
}

absl::Status PeerNetwork::Open(const IpAddress& local, sctp::Transport transport, uint16_t udp_port) {
  if (Find(local, transport)) return absl::OkStatus();
  absl::StatusOr<PeerSocket> socket = PeerSocket::Open(local, transport, udp_port, log_);
  if (!socket.ok()) return socket.status();
  const PeerSocket& opened = sockets_.emplace_back(*std::move(socket));
  intakes_.emplace_back(opened, has_receiver_, loop_, space_, handler_, sender_.pool());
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
  const Share& share = queue == PeerSocket::Queue::kInits ? kInitsShare : kCookiesShare;
  Instant& served_at = served_at_[static_cast<size_t>(queue)];
  const auto rationed = [&] { return sender_.backlog() >= share.rationed_at_backlog; };
  const Instant now = Now();
  if (rationed() && now < served_at + kRationEvery) return;
  served_at = now;
  size_t count = 0;
  do {
    count = socket.Receive(queue, space_, handler_);
  } while (count == ReceiveSpace::kSlots && !rationed() && loop_.has_time(share.percent_of_turn));
}

void PeerNetwork::Send(const sctp::Datagram& datagram, uint32_t mark) {
  if (const PeerSocket* socket = Find(datagram.route.local, datagram.route.transport)) {
    const uint16_t port = datagram.route.transport == sctp::Transport::kUdp ? datagram.route.remote_udp_port : 0;
    sender_.Queue({{socket->sender_for(LaneOf(datagram.route.remote)),
                    mark,
                    {datagram.route.remote, port},
                    datagram.dscp,
                    datagram.hop_limit},
                   datagram.packet},
                  datagram.may_wait);
  } else {
    log_.Write(Severity::kAlarm, "no_socket",
               "This machine cannot send from " + datagram.route.local.ToString() +
                   " over an association's transport; do both machines have the same configuration?");
  }
}

bool PeerNetwork::Lags(Instant now) {
  constexpr Duration kLag = 10ms;
  if (sender_.packets_queued() >= marked_ + sender_.backlog()) {
    marked_ = sender_.packets_queued();
    marked_at_ = now;
  }
  return marked_at_ < now - kLag || HasHelperNotReadSince(now - kLag);
}

Duration PeerNetwork::Behind(Instant now) const {
  Duration longest{};
  for (const Intake& intake : intakes_) longest = std::max(longest, intake.arrears().wait(now));
  return longest;
}

bool PeerNetwork::Hangs(Instant now) {
  constexpr Duration kHang = 200ms;
  if (now < progress_at_ + kHang) return false;
  const SendPool::Progress progress = sender_.pool().progress();
  for (size_t lane = 0; lane < progress.size(); ++lane) {
    if (progress[lane] && progress[lane] == progress_[lane]) return true;
  }
  if (HasHelperNotReadSince(now - kHang)) return true;
  progress_ = progress;
  progress_at_ = now;
  return false;
}

bool PeerNetwork::HasHelperNotReadSince(Instant time) const {
  return std::any_of(intakes_.begin(), intakes_.end(),
                     [&](const Intake& each) { return each.helper_read_at() < time; });
}

const PeerSocket* PeerNetwork::Find(const IpAddress& local, sctp::Transport transport) const {
  const auto found = std::find_if(sockets_.begin(), sockets_.end(),
                                  [&](const PeerSocket& socket) { return socket.Serves(local, transport); });
  return found == sockets_.end() ? nullptr : &*found;
}

}  // namespace hitless::host
