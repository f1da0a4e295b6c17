#include "host/packets/peer_socket.h"

#include <fmt/format.h>

namespace hitless::host {
namespace {

// Not a power of two, or the heads of all packets would compete for the same few cache lines.
constexpr size_t kSlotSize = 64 * kKiB + 448;

constexpr int kReceiveBuffer = 16 * kMiB;
// Packets that wait for a dead peer's ARP count against the socket: by default up to 208 KiB for each of 1,024
// neighbours. With room for them all, the living are never refused.
constexpr int kSendBuffer = 256 * kMiB;

// Returns false if the system's limit allowed less.
bool GrowBuffer(int socket, int forced_option, int option, int size) {
  if (SetOption(socket, SOL_SOCKET, forced_option, size)) return true;
  SetOption(socket, SOL_SOCKET, option, size);
  int granted = 0;
  socklen_t granted_size = sizeof granted;
  return getsockopt(socket, SOL_SOCKET, option, &granted, &granted_size) == 0 && granted >= size;
}

// A raw IPv4 socket delivers the IP header too (RFC 791, 3.1).
ByteView AfterIpv4Header(ByteView packet) {
  return packet.empty() ? packet : packet.subspan(std::min<size_t>(packet.size(), (packet[0] & 0x0f) * 4));
}

}  // namespace

ReceiveSpace::ReceiveSpace() : bytes_(std::make_unique_for_overwrite<uint8_t[]>(kSlots * kSlotSize)) {
  for (size_t i = 0; i < kSlots; ++i) {
    slots_[i] = {&bytes_[i * kSlotSize], kSlotSize};
    messages_[i].msg_hdr = {
        .msg_name = senders_[i].raw(), .msg_namelen = sizeof(SocketAddress), .msg_iov = &slots_[i], .msg_iovlen = 1};
  }
}

size_t ReceiveSpace::Fill(int socket) {
  const auto filled = static_cast<size_t>(std::max(0, recvmmsg(socket, messages_.data(), kSlots, 0, nullptr)));
  for (size_t i = 0; i < filled; ++i) messages_[i].msg_hdr.msg_namelen = sizeof(SocketAddress);
  return filled;
}

absl::StatusOr<PeerSocket> PeerSocket::Open(const IpAddress& local, sctp::Transport transport, uint16_t udp_port,
                                            EventLog& log) {
  absl::StatusOr<FileDescriptor> socket = transport == sctp::Transport::kUdp
                                              ? BindSocket({local, udp_port}, SOCK_DGRAM)
                                              : BindSocket({local, 0}, SOCK_RAW, IPPROTO_SCTP);
  if (!socket.ok()) return socket.status();
  const int descriptor = socket->get();
  // Transparent: a survivor sends from an adopted address in the very turn in which it asks for it.
  // Fragments: a chunk keeps its size once it has a TSN, whatever becomes of the path's MTU (RFC 9260, 7.3).
  if (local.family() == Family::kIpv4) {
    SetOption(descriptor, IPPROTO_IP, IP_TRANSPARENT, 1);
    SetOption(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  } else {
    SetOption(descriptor, IPPROTO_IPV6, IPV6_TRANSPARENT, 1);
  }
  const bool receives_enough = GrowBuffer(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, kReceiveBuffer);
  const bool sends_enough = GrowBuffer(descriptor, SO_SNDBUFFORCE, SO_SNDBUF, kSendBuffer);
  if (!receives_enough || !sends_enough) {
    log.Write(Severity::kWarning, "small_buffers",
              fmt::format("Bursts on {} may be dropped; grant CAP_NET_ADMIN, or raise net.core.rmem_max to {} and "
                          "net.core.wmem_max to {}.",
                          local.ToString(), kReceiveBuffer, kSendBuffer));
  }
  return PeerSocket(*std::move(socket), local, transport);
}

size_t PeerSocket::Receive(ReceiveSpace& space, const PacketHandler& handler) const {
  const size_t filled = space.Fill(socket_.get());
  for (size_t slot = 0; slot < filled; ++slot) handler(Unwrap(space.sender(slot), space.content(slot)));
  return filled;
}

sctp::Datagram PeerSocket::Unwrap(const SocketAddress& sender, ByteView content) const {
  if (transport_ == sctp::Transport::kUdp) return {{local_, sender.address(), sender.port(), transport_}, content};
  return {{local_, sender.address(), 0, transport_},
          local_.family() == Family::kIpv4 ? AfterIpv4Header(content) : content};
}

}  // namespace hitless::host
