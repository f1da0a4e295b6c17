#pragma once

#include "core/convert.h"

namespace hitless::client {

// For how long the gateway's answers have shown the peer of a full queue to take next to nothing. A peer that has
// stopped reading may still take each probe of its closed window, so a few chunks count only if they are all that
// waited. Time without answers, as in a takeover, says nothing of the peer.
class Stall {
 public:
  void OnAnswer(Instant now, const frame::RelayedQueue& queue) {
    constexpr Duration kLongestStep = 250ms;
    constexpr uint64_t kChunksOfProgress = 64;
    const Duration step = goal_ ? std::min(now - answered_at_, kLongestStep) : Duration{};
    watched_for_ += step;
    if (goal_ && queue.first_unconfirmed < *goal_) {
      length_ += step;
    } else {
      goal_ = std::min(queue.first_unconfirmed + kChunksOfProgress, queue.end);
      length_ = {};
    }
    answered_at_ = now;
  }
  Duration length() const { return length_; }
  Duration watched_for() const { return watched_for_; }

 private:
  std::optional<sctp::Tsn> goal_;  // The peer has made progress once it has confirmed all before this.
  Instant answered_at_;
  Duration length_{};
  Duration watched_for_{};
};

}  // namespace hitless::client
