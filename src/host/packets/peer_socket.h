#pragma once

#include <functional>

#include "base/event_log.h"
#include "host/packets/packet_ring.h"

namespace hitless::host {

// SCTP packets on one service address, over one transport. It is bound whether or not the host has the address, so that
// nothing needs to be opened during a takeover.
//
// It has a socket for each PacketQueue. With `rings` it has only that of the INITs, and they get the other packets.
class PeerSocket {
 public:
  static absl::StatusOr<PeerSocket> Open(const IpAddress& local, sctp::Transport transport, uint16_t udp_port,
                                         unsigned senders, EventLog& log, const PacketRings* rings = nullptr,
                                         int vrf = 0);

  // Those for which it has sockets.
  std::span<const PacketQueue> queues() const { return queues_; }
  // This object must stay where it is from then on.
  PacketSource source(PacketQueue queue) const;
  // Hands over what has arrived, as much as fits the space, and returns the number of packets.
  size_t Receive(PacketQueue queue, ReceiveSpace& space, const PacketHandler& handler) const;

  // Hands over what ICMP has quoted of our packets that met a host without SCTP. Only directly over IP.
  // The socket of the INITs is readable while there is any.
  void ReceiveErrors(const std::function<void(const sctp::Datagram&)>& on_protocol_unreachable) const;

  bool Serves(const IpAddress& local, sctp::Transport transport) const {
    return local == local_ && transport == transport_;
  }
  const IpAddress& local() const { return local_; }
  sctp::Transport transport() const { return transport_; }
  uint16_t udp_port() const { return udp_port_; }
  int descriptor(PacketQueue queue) const { return sockets_[static_cast<size_t>(queue)].get(); }
  // Each of these only sends, for one thread at a time. A raw socket is locked while it sends. And a socket that the
  // loop watches would take the loop's lock for every packet that has left.
  int sender(unsigned number) const { return senders_[number].get(); }
  // It sends whole IP packets. It is negative without the privilege for raw sockets.
  int fragment_sender() const { return fragment_sender_.get(); }

 private:
  PeerSocket(const IpAddress& local, sctp::Transport transport, uint16_t udp_port)
      : local_(local), transport_(transport), udp_port_(udp_port) {}

  absl::StatusOr<FileDescriptor> NewSocket(bool shares_port) const;
  absl::Status Bind(PacketQueue queue);
  absl::Status Sort(const PacketRings* rings);
  absl::Status AddSender();
  absl::Status HeedIcmp();
  sctp::Datagram Unwrap(const SocketAddress& sender, ByteView content) const;
  bool has_ip_header() const { return transport_ == sctp::Transport::kIp && local_.family() == Family::kIpv4; }

  std::array<FileDescriptor, kPacketQueues.size()> sockets_;  // by PacketQueue
  std::span<const PacketQueue> queues_;
  std::vector<FileDescriptor> senders_;
  FileDescriptor fragment_sender_;
  IpAddress local_;
  sctp::Transport transport_;
  uint16_t udp_port_;
  int vrf_ = 0;
};

}  // namespace hitless::host
