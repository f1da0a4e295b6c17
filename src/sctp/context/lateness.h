#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace hitless::sctp {

// How long this node itself keeps a question from leaving, and its answer from being read. A timer that awaits a peer's
// answer runs that much longer, or a node that is behind would resend what was never lost, and count it against the
// peer.
class Lateness {
 public:
  // It falls no faster than time passes, since what has been held up has yet to be answered.
  void Note(Instant now, Duration lateness) {
    const Duration passed = now - std::exchange(noted_at_, now);
    value_ = std::max(lateness < kLeast ? Duration{} : std::min(lateness, kMost), value_ - passed);
    is_behind_ = lateness >= kLeast;
  }

  Instant Extend(Instant deadline) const { return deadline == kNever ? kNever : deadline + value_; }
  // Work that nobody waits for is then put off.
  bool is_behind() const { return is_behind_; }

 private:
  static constexpr Duration kLeast = 15ms;
  static constexpr Duration kMost = 2s;  // A dead path must be found even then.

  Instant noted_at_ = kLongAgo;
  Duration value_{};
  bool is_behind_ = false;
};

}  // namespace hitless::sctp
