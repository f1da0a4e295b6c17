#pragma once

#include "sctp/types/datagram.h"

namespace hitless::speed {

// Packets on their way, packed as a ring of the kernel's would hold them.
class Wire {
 public:
  void Put(const sctp::Route& route, ByteView packet) {
    packets_.push_back({route, bytes_.size(), packet.size()});
    Append(bytes_, packet);
  }
  size_t size() const { return packets_.size(); }
  sctp::Datagram operator[](size_t index) const {
    const Packet& packet = packets_[index];
    return {packet.route, ByteView(bytes_).subspan(packet.offset, packet.size)};
  }
  void clear() {
    packets_.clear();
    bytes_.clear();
  }

 private:
  struct Packet {
    sctp::Route route;
    size_t offset;
    size_t size;
  };

  std::vector<Packet> packets_;
  Bytes bytes_;
};

}  // namespace hitless::speed
