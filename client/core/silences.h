#pragma once

#include "core/convert.h"

namespace hitless::client {

// Counts the times that no primary was heard for as long as one waits before it gives the mailbox to a twin. The cause
// may be the gateways, the network, or a pause of this process.
//
// In that time another instance may have had the messages that wait here, or in the socket. So after each silence they
// wait for the answer to a question that was asked after it.
class Silences {
 public:
  void Watch(Instant now) { is_silent_ = is_silent_ || now > silent_from_; }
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
  bool is_silent_ = true;
  uint64_t count_ = 0;
};

}  // namespace hitless::client
