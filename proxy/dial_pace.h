#pragma once

#include <deque>

#include "proxy/batch.h"

namespace hitless::proxy {

// Keeps the dials to one backend within what its accept queue takes. Linux aborts a handshake that finds that queue
// full, and `listen(5)` is common.
//
// A few dials may be under way at first, and one more for each that succeeds. A refusal takes that back, and makes all
// wait a little. The peers take their turns in the order in which they have asked.
class DialPace {
 public:
  void Enqueue(Association peer) { waiting_.push_back(peer); }
  // The peer whose turn has come, or zero. It then dials at once, or has no more use for its turn.
  Association TakeTurn(Instant now);
  void OnDialled(Instant now, uint64_t context) { under_way_.push_back({now, context}); }
  // Each returns false unless it knows that dial.
  bool OnUp(uint64_t context);
  bool OnFailed(Instant now, uint64_t context, bool is_refused);
  Instant next_turn_at() const;

 private:
  static constexpr size_t kLeastWindow = 4, kMostWindow = 128;
  static constexpr Duration kLeastPause = 5ms, kMostPause = 100ms;
  static constexpr Duration kCountsFor = 250ms;  // A dial that has lost a packet must not hold up the others.

  struct Dial {
    Instant began;
    uint64_t context = 0;
  };

  bool Forget(uint64_t context);

  std::deque<Association> waiting_;
  std::deque<Dial> under_way_;
  size_t window_ = kLeastWindow;
  Duration pause_ = kLeastPause;
  Instant paused_until_ = kLongAgo;
};

}  // namespace hitless::proxy
