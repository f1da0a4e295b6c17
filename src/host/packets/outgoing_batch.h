#pragma once

#include "host/system/socket.h"
#include "sctp/datagram.h"

namespace hitless::host {

// One of `count` equal shares of the packets. All those of one association and path are in the same share.
struct Share {
  unsigned index = 0;
  unsigned count = 1;
};

// Packets on their way to the kernel. Once it is filled, several threads may each send a share of it.
class OutgoingBatch {
 public:
  static constexpr size_t kCapacity = 32;  // a slice of work, for the loop

  struct Losses {
    size_t packets = 0;
    int error = 0;  // the last errno
  };

  OutgoingBatch();

  void Add(int socket, const sctp::Datagram& datagram, uint32_t mark);
  // Never waits: a packet that the kernel will not take is lost, as it could be anywhere on its way.
  Losses Send(Share share = {}) const;

  size_t size() const { return packets_.size(); }
  bool full() const { return size() == kCapacity; }

 private:
  struct Packet {
    int socket;
    uint32_t mark;
    uint32_t flow;
    uint32_t offset;
    uint32_t size;
    SocketAddress destination;
  };

  void SendFrom(int socket, std::span<const Packet* const> packets, Losses& losses) const;

  std::vector<Packet> packets_;
  Bytes bytes_;
};

}  // namespace hitless::host
