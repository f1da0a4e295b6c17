#pragma once

#include <algorithm>

#include "sctp/state/control.h"

namespace hitless::sctp {

// When to make a peer probe the mate's address again, because its own probe never arrived.
//
// A peer sends DATA only to an address that it has confirmed (RFC 9260, 5.4). usrsctp probes once after the handshake,
// and not again for up to a minute. But a peer probes an address that is added to the association at once (RFC 5061,
// 5.3 F14).
class Invitations {
 public:
  // For Linux it is enough to add the address again. For usrsctp it must be deleted first, in the same chunk. Adding
  // alone comes first, because a peer that allowed deleting and refused adding would be left without the address.
  enum class Kind : uint8_t { kNone, kAdd, kDeleteAndAdd };

  explicit Invitations(Instant now) : not_before_(now + kOwnProbeTimeout) {}

  // The peer has sent no DATA to that address, so deleting it strands nothing.
  static bool AreNeeded(const Control& control, Side mate) {
    return control.state == State::kEstablished && control.steering.offered && !control.steering.HasReached(mate);
  }

  Instant due_at(Instant mate_serves_since) const {
    const bool exhausted = mate_serves_since == round_ && made_ == kMostInARound;
    return exhausted || refused_ ? kNever : std::max(mate_serves_since, not_before_);
  }

  Kind Make(Instant mate_serves_since) {
    if (round_ != mate_serves_since) made_ = 0;
    round_ = mate_serves_since;
    return ++made_ == 1 ? Kind::kAdd : Kind::kDeleteAndAdd;
  }

  void OnAnswered(Instant now, bool refused) {
    refused_ = refused;
    not_before_ = now + kShortestPause * made_ * made_;
  }

 private:
  static constexpr Duration kOwnProbeTimeout = 500ms;
  static constexpr Duration kShortestPause = 100ms;
  static constexpr uint8_t kMostInARound = 4;  // Some peers have no route to that address at all.

  Instant not_before_;
  Instant round_ = kNever;  // Each return of the mate begins one.
  uint8_t made_ = 0;
  bool refused_ = false;
};

}  // namespace hitless::sctp
