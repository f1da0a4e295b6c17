#pragma once

#include <functional>

#include "base/event_log.h"
#include "host/packets/omitted_checksums.h"
#include "host/system/socket.h"
#include "sctp/types/datagram.h"

namespace hitless::host {

using PacketHandler = std::function<void(std::span<const sctp::Datagram>)>;

// Room for the packets of one system call, each of any size that IP can reassemble.
class ReceiveSpace {
 public:
  static constexpr size_t kSlots = 32;

  ReceiveSpace();

  // Returns how many slots were filled.
  size_t Fill(int socket);
  std::span<uint8_t> content(size_t slot) {
    return {static_cast<uint8_t*>(slots_[slot].iov_base), messages_[slot].msg_len};
  }
  const SocketAddress& sender(size_t slot) const { return senders_[slot]; }

 private:
  std::unique_ptr<uint8_t[]> bytes_;
  std::array<iovec, kSlots> slots_;
  std::array<SocketAddress, kSlots> senders_;
  std::array<mmsghdr, kSlots> messages_;
};

// SCTP packets on one service address, over one transport. It is bound whether or not the host has the address, so that
// nothing needs to be opened during a takeover.
//
// The kernel sorts INITs and COOKIE ECHOs into queues of their own. There they survive an avalanche of peers that all
// connect at once, and a flood of them crowds out no live association. Lone HEARTBEATs and their answers have a queue
// too, so that they need not wake anybody.
class PeerSocket {
 public:
  enum class Queue { kEstablished, kInits, kCookies, kHeartbeats };
  static constexpr std::array kQueues = {Queue::kEstablished, Queue::kInits, Queue::kCookies, Queue::kHeartbeats};

  static absl::StatusOr<PeerSocket> Open(const IpAddress& local, sctp::Transport transport, uint16_t udp_port,
                                         unsigned senders, EventLog& log);

  // Hands over what has arrived, as much as fits the space, and returns the number of packets.
  size_t Receive(Queue queue, ReceiveSpace& space, const PacketHandler& handler) const;

  // Hands over what ICMP has quoted of our packets that met a host without SCTP. Only directly over IP.
  void ReceiveErrors(const std::function<void(const sctp::Datagram&)>& on_protocol_unreachable) const;
  int error_descriptor() const { return error_taker_.get(); }

  bool Serves(const IpAddress& local, sctp::Transport transport) const {
    return local == local_ && transport == transport_;
  }
  const IpAddress& local() const { return local_; }
  sctp::Transport transport() const { return transport_; }
  uint16_t udp_port() const { return udp_port_; }
  int descriptor(Queue queue = Queue::kEstablished) const { return sockets_[static_cast<size_t>(queue)].get(); }
  // Each of these only sends, for one thread at a time. A raw socket is locked while it sends. And a socket that the
  // loop watches would take the loop's lock for every packet that has left.
  int sender(unsigned number) const { return senders_[number].get(); }
  // It sends whole IP packets. It is negative without the privilege for raw sockets.
  int fragment_sender() const { return fragment_sender_.get(); }

 private:
  PeerSocket(const IpAddress& local, sctp::Transport transport, uint16_t udp_port)
      : local_(local), transport_(transport), udp_port_(udp_port) {}

  absl::StatusOr<FileDescriptor> NewSocket(uint16_t udp_port, bool shares_port) const;
  absl::Status Bind(Queue queue, uint16_t udp_port);
  absl::Status Sort();
  absl::Status AddSender(uint16_t udp_port);
  absl::Status HeedIcmp();
  absl::Status WatchChecksums();
  sctp::Datagram Unwrap(const SocketAddress& sender, std::span<uint8_t> content) const;
  bool has_ip_header() const { return transport_ == sctp::Transport::kIp && local_.family() == Family::kIpv4; }

  std::array<FileDescriptor, kQueues.size()> sockets_;  // by Queue
  std::vector<FileDescriptor> senders_;
  FileDescriptor fragment_sender_;
  FileDescriptor error_taker_;
  std::unique_ptr<OmittedChecksums> omitted_checksums_;  // only directly over IP
  IpAddress local_;
  sctp::Transport transport_;
  uint16_t udp_port_;
};

}  // namespace hitless::host
