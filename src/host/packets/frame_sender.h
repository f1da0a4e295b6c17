#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <atomic>

#include "base/time.h"
#include "host/packets/gso_batches.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// Sends IPv4 packets to neighbours as whole frames, past routing, IPsec and the firewall, but through the fence. It is
// for one thread at a time.
class FrameSender {
 public:
  static absl::StatusOr<std::unique_ptr<FrameSender>> Open(const std::string& interface, uint16_t udp_port);

  // Looks up the interface again. Any thread may call this.
  void FollowInterface();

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
  std::atomic<int> index_ = 0;
  size_t mtu_ = 0;
  uint16_t udp_port_ = 0;
  uint16_t last_id_ = 0;
  FileDescriptor socket_;
  FileDescriptor inquiries_;
  absl::flat_hash_map<IpAddress, Neighbour> neighbours_;
};

}  // namespace hitless::host
