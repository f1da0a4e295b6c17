#pragma once

#include <absl/container/flat_hash_map.h>

#include "host/packets/peer_socket.h"
#include "host/packets/trains.h"

struct nft_ctx;

namespace hitless::host {

// Takes the packets of established associations for one IPv4 address straight from the interface, into memory that is
// shared with the kernel (AF_PACKET, TPACKET_V2). A rule of nftables then keeps them from the IP stack.
//
// Everything else still comes through the sockets: handshakes, fragments, IP options, and frames too large for a slot.
class ReceiveRing {
 public:
  static absl::StatusOr<std::unique_ptr<ReceiveRing>> Open(const std::string& interface, const IpAddress& local,
                                                           sctp::Transport transport, uint16_t udp_port);
  ~ReceiveRing();

  // Hands over up to ReceiveSpace::kSlots packets where they lie, and returns how many.
  size_t Receive(const PacketHandler& handler);
  int descriptor() const { return socket_.get(); }

 private:
  ReceiveRing(const IpAddress& local, sctp::Transport transport) : local_(local), transport_(transport) {}

  const IpAddress local_;
  const sctp::Transport transport_;
  FileDescriptor socket_;
  uint8_t* slots_ = nullptr;
  size_t next_ = 0;
  nft_ctx* rules_ = nullptr;  // Its table lasts as long as it does.
};

// Sends IPv4 packets to neighbours as whole frames, past routing and the firewall, but through the fence. It is for one
// thread at a time.
class FrameSender {
 public:
  static absl::StatusOr<std::unique_ptr<FrameSender>> Open(const std::string& interface, uint16_t udp_port);

  // Returns how many of the first packets it has sent. If none, the first needs an ordinary socket: it is too large,
  // or its peer is behind a router or has not been looked up lately.
  size_t Send(std::span<const OutgoingPacket* const> packets);

 private:
  using Mac = std::array<uint8_t, 6>;
  struct Neighbour {
    std::optional<Mac> mac;
    Instant asked_at = kLongAgo;
  };

  const Mac* Resolve(const IpAddress& address, Instant now, bool may_ask);

  std::string interface_;
  int index_ = 0;
  size_t mtu_ = 0;
  uint16_t udp_port_ = 0;
  uint16_t last_id_ = 0;
  FileDescriptor socket_;
  FileDescriptor inquiries_;
  absl::flat_hash_map<IpAddress, Neighbour> neighbours_;
};

}  // namespace hitless::host
