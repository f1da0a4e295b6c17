#pragma once

#include "host/system/socket.h"

namespace hitless::host {

// All that the kernel is told about a packet, but its bytes.
struct Envelope {
  int socket;
  uint32_t mark;  // SO_MARK; zero for none
  SocketAddress destination;
  uint8_t dscp = 0;
  uint8_t hop_limit = 0;  // zero for the host's own

  friend bool operator==(const Envelope&, const Envelope&) = default;
};

struct OutgoingPacket {
  Envelope envelope;
  ByteView content;
};

// Packets on their way to the kernel, first in, first out. A list is filled and then emptied, never both at once, so
// that it cannot grow for ever.
class PacketList {
 public:
  void Add(const OutgoingPacket& packet);
  // Leaves `others` empty.
  void TakeAll(PacketList& others);
  void DropFront(size_t count);

  OutgoingPacket operator[](size_t index) const;
  size_t size() const { return entries_.size() - first_; }
  bool empty() const { return size() == 0; }

 private:
  struct Entry {
    Envelope envelope;
    uint32_t size;
    size_t offset;
  };

  std::vector<Entry> entries_;
  size_t first_ = 0;
  Bytes bytes_;
};

}  // namespace hitless::host
