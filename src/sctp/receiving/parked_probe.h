#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "sctp/types/tsn.h"

namespace hitless::sctp {

// A window probe of usrsctp's that we have taken, and do not yet acknowledge. The peer sends no other meanwhile, and
// the next as soon as any primary acknowledges it. See journal/bug-full-memory-costs-associations.md. It has two uses.
//
// - A peer whose timer has backed off ignores an opening window. A successor can move it only with such a chunk.
// - The peer aborts after 30 sends of one probe, and to take them all would fill any memory. So the *last* that we have
//   room for is kept in flight: a SACK has it in a gap block, and another in the same packet leaves it out. That
//   restarts the peer's timer (RFC 9260, 6.3.2 R2 and R4), and is repeated before the timer runs out.
class ParkedProbe {
 public:
  // Copies that come sooner after one another are the network's, and do not show the peer's timeout.
  static constexpr Duration kLeastTimeout = 30ms;
  static constexpr Duration kLongTimeout = 900ms;

  // We may have seen only every second copy.
  ParkedProbe(Tsn tsn, Instant now, Duration between_copies) : tsn_(tsn), came_at_(now), pause_(between_copies / 3) {}

  Tsn tsn() const { return tsn_; }
  Instant deadline() const { return deadline_; }
  void OnSackSent(Instant now, bool is_last) { deadline_ = is_last ? now + pause_ : kNever; }

  // Returns the time since the copy before.
  Duration OnCopy(Instant now) {
    const Duration between_copies = now - std::exchange(came_at_, now);
    pause_ = std::max(std::min(pause_ * 3 / 4, between_copies / 3), kLeastTimeout / 3);
    ++copies_;
    return between_copies;
  }
  // It must then be acknowledged, which clears the peer's counts.
  bool IsWornOut(bool is_last) const { return copies_ >= (is_last ? 10 : 2); }

 private:
  Tsn tsn_;
  Instant came_at_;
  Duration pause_;
  Instant deadline_ = kNever;
  int copies_ = 0;
};

}  // namespace hitless::sctp
