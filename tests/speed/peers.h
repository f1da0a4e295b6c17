#pragma once

#include <deque>

#include "base/names.h"
#include "traffic.h"
#include "wire.h"
#include "wire/packet.h"

namespace hitless::speed {

inline constexpr uint16_t kServicePort = 2905;
inline constexpr uint16_t kFirstPeerPort = 1024;  // The rest of a peer's port is the number of its association.

// Sixty switches on a network that loses nothing, so they never retransmit. Like the usual stacks, they acknowledge
// every second packet, or with their own DATA, or after 200 ms.
class Peers {
 public:
  Peers(size_t associations, const IpAddress& gateway, Traffic& outbound, Wire& to_gateway);

  void Dial(size_t association);
  void Offer(const Traffic::Message& message);
  void OnPacket(Instant now, const sctp::Datagram& datagram);
  void Flush(Instant now);

 private:
  struct Association {
    sctp::Route route;  // as the gateway sees it
    wire::CommonHeader header;
    wire::Tsn next{1};
    wire::Tsn cumulative;
    Instant sack_at = kNever;
    std::vector<Traffic::Message> waiting;
  };

  void OnChunk(uint32_t index, const sctp::Route& route, const wire::Chunk& chunk);
  void Send(const Association& association, const sctp::Route& route, auto&& write);
  void Flush(Association& association);

  Traffic& outbound_;
  Wire& to_gateway_;
  std::vector<Association> associations_;
  std::vector<uint32_t> busy_;
  std::deque<std::pair<Instant, uint32_t>> delayed_sacks_;
  Bytes packet_;
};

}  // namespace hitless::speed
