#include "host/heartbeat_socket.h"

#include <fmt/format.h>
#include <linux/filter.h>
#include <netinet/udp.h>

#include <algorithm>

#include "host/system/clock.h"
#include "transport/datagram.h"

namespace hitless::host {
namespace {

constexpr int kMaxReadsPerCall = 256;  // what a default socket buffer holds
constexpr size_t kTagSize = sizeof(Authenticator::Tag);

Key KeyFor(const Key& pair_key, const Config& config, pair::Network network, const Machine& sender) {
  return pair_key.Derive(fmt::format("heartbeat/{}/{}/{}", config.pair, sender.name, static_cast<int>(network)));
}

// The log's datagrams have sockets of their own on this port. Those of a connection that is not yet open here, or no
// longer, would come to this one, and could fill it.
void ShutOutTheLog(int socket) {
  std::array<sock_filter, 4> code = {{
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, sizeof(udphdr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohs(transport::Header::kMagic), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
  }};
  const sock_fprog program = {code.size(), code.data()};
  setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
}

}  // namespace

absl::StatusOr<std::unique_ptr<HeartbeatSocket>> HeartbeatSocket::Open(const Config& config, pair::Network network,
                                                                       EventLoop& loop, EventLog& log,
                                                                       Handler handler) {
  const SocketAddress local(config.self().On(network), config.ports.link);
  absl::StatusOr<FileDescriptor> socket = BindSocket(local, SOCK_DGRAM, 0, /*share_port=*/true);
  if (!socket.ok()) return socket.status();
  ShutOutTheLog(socket->get());
  // Network control (RFC 4594, 3.2), so that a heartbeat need not queue behind the log.
  constexpr uint8_t kCs6 = 48;
  SetDscp(socket->get(), config.link_dscp.value_or(kCs6));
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

ByteView HeartbeatSocket::Sign(ByteView heartbeat) {
  datagram_.assign(heartbeat.begin(), heartbeat.end());
  Append(datagram_, outbound_->Sign(heartbeat));
  return datagram_;
}

void HeartbeatSocket::Send(ByteView heartbeat) {
  latest_.Post(Sign(heartbeat));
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
      if (sender == mate_) {
        refused_mate_at_ = Now();
        last_refused_.assign(heartbeat.begin(), heartbeat.end());
      }
      log_.Write(Severity::kWarning, "heartbeat_refused",
                 fmt::format("Refused a heartbeat from {}: it is a stranger's or another pair's, or the two machines "
                             "differ in `pair`, `key_file` or the names of [nodes].",
                             sender.ToString()));
    }
  }
}

}  // namespace hitless::host
