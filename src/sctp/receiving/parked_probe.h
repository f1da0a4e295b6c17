#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "sctp/types/tsn.h"

namespace hitless::sctp {

// A window probe that we have taken, and do not yet acknowledge. The peer sends no other meanwhile, and the next as
// soon as any primary acknowledges it. See journal/bug-full-memory-costs-associations.md. It has two uses.
//
// - A usrsctp peer whose timer has backed off ignores an opening window. A successor can move it only with such a
//   chunk.
// - Peers abort if their probes are refused for long, and to take them all would fill any memory. So the *last* that we
//   have room for is kept in flight: a SACK has it in a gap block, and another in the same packet leaves it out. That
//   clears the peer's error count and restarts its timer (RFC 9260, 8.1, and 6.3.2 R2 and R4). It is repeated before
//   the timer runs out.
class ParkedProbe {
 public:
  // Copies that come sooner after one another are the network's, and do not show the peer's timeout.
  static constexpr Duration kLeastTimeout = 30ms;
  static constexpr Duration kLongTimeout = 900ms;

  // We may have seen only every second copy.
  ParkedProbe(Tsn tsn, Instant now, Duration between_copies) : tsn_(tsn), came_at_(now), pause_(between_copies / 3) {}

  Tsn tsn() const { return tsn_; }
  Instant deadline() const { return deadline_; }
  // Whether the SACK that is about to be sent is to restart the peer's timer. Not each does, since some stack may
  // answer that with another copy.
  bool PollRestart(Instant now, bool is_last) {
    const bool is_due = is_last && (deadline_ == kNever || deadline_ <= now);
    if (is_due || !is_last) deadline_ = is_due ? now + pause_ : kNever;
    return is_due;
  }

  // Returns the time since the copy before.
  Duration OnCopy(Instant now) {
    const Duration between_copies = now - std::exchange(came_at_, now);
    // After so many copies, the stack is one that does not restart its timer, and more haste would not help.
    const bool hastens = copies_ < kMostCopies;
    pause_ = std::max(std::min(hastens ? pause_ * 3 / 4 : kLongTimeout, between_copies / 3), kLeastTimeout / 3);
    deadline_ = deadline_ == kNever ? kNever : std::min(deadline_, now + pause_);
    copies_ += hastens;
    return between_copies;
  }
  // usrsctp aborts after 30 sends of one chunk, so its probe must then be acknowledged.
  bool IsWornOut(bool is_last) const { return copies_ >= (is_last ? kMostCopies : 2); }

 private:
  static constexpr int kMostCopies = 10;

  Tsn tsn_;
  Instant came_at_;
  Duration pause_;
  Instant deadline_ = kNever;
  int copies_ = 0;
};

}  // namespace hitless::sctp
