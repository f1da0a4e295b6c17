#pragma once

#include "host/packets/peer_socket.h"

struct nft_ctx;

namespace hitless::host {

// Takes the packets of established associations for one IPv4 address straight from the interface, into memory that is
// shared with the kernel (AF_PACKET, TPACKET_V2). A rule of nftables then keeps them from the IP stack, so the
// host's firewall never sees them.
//
// Everything else still comes through the sockets: handshakes, fragments, IP options, and frames too large for a slot.
class ReceiveRing {
 public:
  static absl::StatusOr<std::unique_ptr<ReceiveRing>> Open(const std::string& interface, const IpAddress& local,
                                                           sctp::Transport transport, uint16_t udp_port);
  ~ReceiveRing();

  // To the interface that has the name now. The ring may be read meanwhile.
  absl::Status Attach();

  // Hands over up to ReceiveSpace::kSlots packets where they lie, and returns how many.
  size_t Receive(const PacketHandler& handler);
  int descriptor() const { return socket_.get(); }

 private:
  ReceiveRing(const IpAddress& local, sctp::Transport transport) : local_(local), transport_(transport) {}

  const IpAddress local_;
  const sctp::Transport transport_;
  std::string interface_;
  uint16_t udp_port_ = 0;
  FileDescriptor socket_;
  uint8_t* slots_ = nullptr;
  size_t next_ = 0;
  nft_ctx* rules_ = nullptr;  // Its table lasts as long as it does.
};

}  // namespace hitless::host
