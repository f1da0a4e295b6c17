#pragma once

#include <sys/socket.h>

#include <functional>
#include <vector>

#include "base/address.h"

namespace hitless::rogue {

// The rogue's way to one address of the gateway. It is made for the drill's namespaces alone: it refuses a host that
// has a default route, and its packets pass no router.
class Cable {
 public:
  // Directly over IP if `gateway_udp_port` is zero. Throws if it cannot be laid.
  Cable(const IpAddress& gateway, uint16_t gateway_udp_port);
  Cable(const Cable&) = delete;
  ~Cable();

  void Queue(ByteView packet);
  void Flush();
  void Receive(const std::function<void(ByteView)>& on_packet) const;
  // Of Ethernet frames, without their checksums.
  uint64_t bits_queued() const { return bits_queued_; }

 private:
  const bool over_udp_;
  const bool has_ip_header_;
  const size_t overhead_;
  int socket_;
  int segment_ = 0;  // as UDP_SEGMENT was last set
  std::vector<Bytes> waiting_;
  uint64_t bits_queued_ = 0;
};

}  // namespace hitless::rogue
