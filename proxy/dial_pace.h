#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "proxy/batch.h"

namespace hitless::proxy {

// Keeps the dials to one backend within what its accept queue takes. Linux aborts a handshake that finds that queue
// full, and `listen(5)` is common.
//
// A few dials may be under way at first, and one more for each that succeeds. A refusal takes that back, and makes all
// wait a little. So does a dial that is overdue, since usrsctp ignores what its queue has no room for. The peers take
// their turns in the order in which they have asked.
class DialPace {
 public:
  void Enqueue(Association peer) { waiting_.push_back(peer); }
  // The peer whose turn has come, or zero. It then dials at once, or has no more use for its turn.
  Association TakeTurn(Instant now);
  void OnDialled(Instant now, uint64_t context);
  // These pass over a dial that is not its own.
  void OnUp(Instant now, uint64_t context);
  void OnFailed(Instant now, uint64_t context, bool is_refused);
  Instant next_turn_at() const;

 private:
  static constexpr size_t kLeastWindow = 4, kMostWindow = 128;
  static constexpr Duration kLeastPause = 5ms, kMostPause = 100ms;

  std::optional<Instant> Forget(uint64_t context);  // Returns when that dial began.
  Duration overdue_after() const;

  std::deque<Association> waiting_;
  absl::flat_hash_map<uint64_t, Instant> began_;  // by context
  std::deque<uint64_t> under_way_;                // of those, the ones that are not overdue
  std::optional<Duration> fastest_;               // handshake, since there were last no dials
  size_t window_ = kLeastWindow;
  Duration pause_ = kLeastPause;
  Instant paused_until_ = kLongAgo;
};

}  // namespace hitless::proxy
