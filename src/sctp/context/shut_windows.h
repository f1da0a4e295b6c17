#pragma once

#include <array>
#include <bitset>

#include "base/bytes.h"
#include "sctp/state/tcb.h"

namespace hitless::sctp {

// The peers to which some association last offered a window of less than a packet.
//
// With such a window and nothing in flight, usrsctp and FreeBSD send to only one of our addresses at a time. If a SACK
// is due at the first, the answer to a heartbeat from another waits for the next heartbeat from there. So its absence
// says nothing of that path.
class ShutWindows {
 public:
  using Peers = uint64_t;  // Several may share a bit.

  static uint8_t PlaceOf(const IpAddress& peer) { return Crc32c(peer.bytes()) % kPlaces; }
  static bool Has(Peers peers, const IpAddress& peer) { return peers != 0 && (peers >> PlaceOf(peer) & 1) != 0; }

  // The window of one association has shut, or is no longer so.
  void OnChanged(uint8_t place, bool is_shut) {
    counts_[place] += is_shut ? 1 : -1;
    peers_[place] = counts_[place] > 0;
  }
  Peers peers() const { return peers_.to_ullong(); }

 private:
  static constexpr size_t kPlaces = 64;

  std::array<int, kPlaces> counts_{};
  std::bitset<kPlaces> peers_;
};

}  // namespace hitless::sctp
