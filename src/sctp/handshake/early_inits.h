#pragma once

#include <deque>
#include <utility>

#include "base/names.h"
#include "base/time.h"
#include "sctp/types/datagram.h"

namespace hitless::sctp {

// INITs that overtook the SHUTDOWN COMPLETE of the association before them, kept until that has arrived.
//
// RFC 9260, 9.2 has them discarded, and the peer then tries again after its RTO. But usrsctp times the handshake from
// its first INIT, and with that round trip in its estimate it needs an extra timeout to leave a dead address.
class EarlyInits {
 public:
  void Keep(AssociationId closing, const Datagram& init, Instant now) {
    if (init.packet.size() > kLargest) return;
    if (kept_.size() == kLimit) kept_.pop_front();
    kept_.push_back({closing, now, init.route, Bytes(init.packet.begin(), init.packet.end())});
  }

  // Hands `retry` those whose association `has_closed`, and forgets them.
  void Release(Instant now, auto&& has_closed, auto&& retry) {
    for (Kept& kept : std::exchange(kept_, {})) {
      if (now - kept.since > kLifetime) continue;
      has_closed(kept.closing) ? retry(Datagram{kept.route, kept.packet}) : kept_.push_back(std::move(kept));
    }
  }

 private:
  static constexpr size_t kLimit = 256;
  static constexpr size_t kLargest = 1500;
  static constexpr Duration kLifetime = 500ms;

  struct Kept {
    AssociationId closing;
    Instant since;
    Route route;
    Bytes packet;
  };

  std::deque<Kept> kept_;
};

}  // namespace hitless::sctp
