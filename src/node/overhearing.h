#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "sctp/types/datagram.h"
#include "wire/packet.h"

namespace hitless::node {

// With shadowing both machines hear every packet, so a standby relays only what the primary may have missed:
//
// - what is written to the standby's own address, but for DATA and SACKs, which are nearly all of the traffic;
// - a COOKIE ACK, because nothing else of that association is relayed or probed until it is up;
// - DATA that leaves the standby's tail without having turned up in the log;
// - all that comes from an address to which the primary has lately had the standby send DATA, a SACK or a SHUTDOWN;
// - all that comes from one that does not answer the primary. DATA whose SACK was cut off is in the log already.
class Overhearing {
 public:
  void OnForwarded(Instant now, const sctp::Datagram& datagram) {
    if (IsTraffic(datagram) || Has(datagram, wire::ChunkType::kShutdown))
      unheard_[datagram.route.remote] = now + kLasts;
  }

  bool Relays(const sctp::Datagram& datagram, bool to_own_address, bool is_silent_to_primary) const {
    if (to_own_address && !IsTraffic(datagram)) return true;
    if (BeginsWith(datagram, wire::ChunkType::kCookieAck)) return true;
    const IpAddress& from = datagram.route.remote;
    // The primary learns from these whether its own addresses work, so they must reach it by themselves.
    return (unheard_.contains(from) || is_silent_to_primary) && !Has(datagram, wire::ChunkType::kHeartbeatAck);
  }

  void Expire(Instant now) {
    if (now < next_expiry_) return;
    next_expiry_ = now + kLasts;
    absl::erase_if(unheard_, [&](const auto& entry) { return entry.second <= now; });
  }

 private:
  static constexpr Duration kLasts = 3s;  // so that a peer with RFC 9260's timers has retransmitted twice

  // The packet has been examined, so it has a chunk.
  static bool BeginsWith(const sctp::Datagram& datagram, wire::ChunkType type) {
    return datagram.packet[wire::CommonHeader::kSize] == static_cast<uint8_t>(type);
  }
  static bool Has(const sctp::Datagram& datagram, wire::ChunkType type) {
    const auto packet = wire::Packet::Parse(datagram.packet);
    return packet && packet->chunks.Find(type);
  }
  static bool IsTraffic(const sctp::Datagram& datagram) {
    return Has(datagram, wire::ChunkType::kSack) || Has(datagram, wire::ChunkType::kData);
  }

  absl::flat_hash_map<IpAddress, Instant> unheard_;  // until when; only addresses of associations get here
  Instant next_expiry_ = kLongAgo;
};

}  // namespace hitless::node
