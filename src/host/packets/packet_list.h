#pragma once

#include "host/system/socket.h"
#include "sctp/datagram.h"

namespace hitless::host {

struct OutgoingPacket {
  int socket;
  uint32_t mark;  // SO_MARK; zero for none
  SocketAddress destination;
  ByteView content;
};

// Packets on their way to the kernel, first in, first out.
class PacketList {
 public:
  static constexpr size_t kSlice = 32;

  struct Outcome {
    size_t taken = 0;
    size_t lost = 0;  // of those
    int error = 0;    // why
  };

  void Add(const OutgoingPacket& packet);
  // Takes up to kSlice packets off the front, with one system call. It never waits: a packet that the kernel refuses
  // is lost, as it could be anywhere on its way.
  Outcome SendSlice();
  void Clear();

  OutgoingPacket operator[](size_t index) const;
  size_t size() const { return entries_.size() - first_; }
  bool empty() const { return size() == 0; }

 private:
  struct Entry {
    int socket;
    uint32_t mark;
    SocketAddress destination;
    uint32_t size;
    size_t offset;
  };

  std::vector<Entry> entries_;
  size_t first_ = 0;
  Bytes bytes_;
};

}  // namespace hitless::host
