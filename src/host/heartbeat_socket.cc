#include "host/heartbeat_socket.h"

#include <fmt/format.h>
#include <netinet/ip.h>

#include <algorithm>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

constexpr int kMaxReadsPerCall = 256;  // what a default socket buffer holds
constexpr size_t kTagSize = sizeof(Authenticator::Tag);

Key KeyFor(const Key& pair_key, const Config& config, pair::Network network, const Machine& sender) {
  return pair_key.Derive(fmt::format("heartbeat/{}/{}/{}", config.pair, sender.name, static_cast<int>(network)));
}

}  // namespace

absl::StatusOr<std::unique_ptr<HeartbeatSocket>> HeartbeatSocket::Open(const Config& config, pair::Network network,
                                                                       EventLoop& loop, EventLog& log,
                                                                       Handler handler) {
  const SocketAddress local(config.self().On(network), config.ports.link);
  absl::StatusOr<FileDescriptor> socket = BindSocket(local, SOCK_DGRAM);
  if (!socket.ok()) return socket.status();
  // Network control (RFC 4594, 3.2), so that a heartbeat need not queue behind the log.
  if (local.family() == AF_INET) {
    SetOption(socket->get(), IPPROTO_IP, IP_TOS, IPTOS_CLASS_CS6);
  } else {
    SetOption(socket->get(), IPPROTO_IPV6, IPV6_TCLASS, IPTOS_CLASS_CS6);
  }
  constexpr int kInteractive = 6;  // TC_PRIO_INTERACTIVE
  SetOption(socket->get(), SOL_SOCKET, SO_PRIORITY, kInteractive);
  return std::unique_ptr<HeartbeatSocket>(
      new HeartbeatSocket(config, network, *std::move(socket), loop, log, std::move(handler)));
}

HeartbeatSocket::HeartbeatSocket(const Config& config, pair::Network network, FileDescriptor socket, EventLoop& loop,
                                 EventLog& log, Handler handler)
    : socket_(std::move(socket)),
      mate_(config.mate().On(network), config.ports.link),
      network_(network),
      log_(log),
      handler_(std::move(handler)),
      watch_(loop, socket_.get(), Urgency::kControl, [this] { Receive(); }) {
  SetKeys(config);
}

void HeartbeatSocket::SetKeys(const Config& config) {
  outbound_.emplace(KeyFor(config.key, config, network_, config.self()));
  inbound_.clear();
  for (const Key& key : config.accepted_keys()) inbound_.emplace_back(KeyFor(key, config, network_, config.mate()));
}

void HeartbeatSocket::Send(ByteView heartbeat) {
  datagram_.assign(heartbeat.begin(), heartbeat.end());
  Append(datagram_, outbound_->Sign(heartbeat));
  latest_.Post(datagram_);
  sent_at_ = Now();
  Transmit(datagram_);
}

bool HeartbeatSocket::refuses_mate() const {
  const Instant of_late = Now() - 2s;
  return refused_mate_at_ > of_late && accepted_at_ < of_late;
}

void HeartbeatSocket::Repeat() const {
  std::array<uint8_t, kMaxDatagramSize> buffer;
  if (const ByteView datagram = latest_.Read(buffer); !datagram.empty()) Transmit(datagram);
}

// A failure is a lost heartbeat, which is what the mate should see.
void HeartbeatSocket::Transmit(ByteView datagram) const {
  sendto(socket_.get(), datagram.data(), datagram.size(), 0, mate_.raw(), mate_.size());
}

void HeartbeatSocket::Receive() {
  std::array<uint8_t, kMaxDatagramSize> buffer;
  for (int reads = 0; reads < kMaxReadsPerCall; ++reads) {
    SocketAddress sender;
    socklen_t sender_size = sizeof sender;
    const ssize_t size = recvfrom(socket_.get(), buffer.data(), buffer.size(), 0, sender.raw(), &sender_size);
    if (size < 0) return;
    const ByteView datagram(buffer.data(), static_cast<size_t>(size));
    const ByteView heartbeat = datagram.first(datagram.size() - std::min(datagram.size(), kTagSize));
    const auto signed_it = [&](Authenticator& key) {
      return key.Verify(heartbeat, datagram.subspan(heartbeat.size()));
    };
    if (std::any_of(inbound_.begin(), inbound_.end(), signed_it)) {
      accepted_at_ = Now();
      handler_(heartbeat);
    } else {
      if (sender == mate_) refused_mate_at_ = Now();
      log_.Write(Severity::kWarning, "heartbeat_refused",
                 fmt::format("Refused a heartbeat from {}: it is a stranger's or another pair's, or the two machines "
                             "differ in `pair`, `key_file` or the names of [nodes].",
                             sender.ToString()));
    }
  }
}

}  // namespace hitless::host
