#pragma once

#include "core/convert.h"

namespace hitless::client {

// Counts the times that a twin may have been given the mailbox. No primary was heard for as long as one waits before it
// does that. Or the standby may have taken over, and it waits less long: the primary has yielded or lost its lease, or
// this process has been too late to ping the standby. Or the connection to the primary has closed, after which it does
// not wait at all.
//
// In that time another instance may have had the messages that wait here, or in the socket. So after each silence they
// wait for the answer to a question that was asked after it.
class Silences {
 public:
  void Watch(Instant now) {
    is_silent_ = is_silent_ || now > std::min(silent_from_, missed_from_);
    if (is_silent_) missed_from_ = kNever;  // The next ping goes with the question.
  }
  void Begin() { is_silent_ = true; }
  void SetMissedFrom(Instant at) { missed_from_ = at; }  // by the standby, unless it is pinged again
  void OnHeard(Instant now, const frame::Role& primary) {
    Watch(now);
    if (std::exchange(is_silent_, false)) ++count_;
    silent_from_ = now + frame::kPingsMissedByAnOwner * primary.ping_interval;
  }

  bool is_silent() const { return is_silent_; }
  uint64_t count() const { return count_; }  // of those that have ended
  bool AreNoneSince(uint64_t count) const { return !is_silent_ && count == count_; }

 private:
  Instant silent_from_ = kLongAgo;
  Instant missed_from_ = kNever;
  bool is_silent_ = true;
  uint64_t count_ = 0;
};

}  // namespace hitless::client
