#pragma once

#include <algorithm>

#include "base/time.h"

namespace hitless::host {

// How much of its capacity the loop would need if its machine served alone.
//
// The time for which it is busy says little. Under a light load it makes many short turns, each with a fixed cost, and
// the turns merely grow longer and fewer with the load. So that cost, as the turns with next to no work show it, is
// left out. What the mate does for the primary now, a survivor would have to do as well, and so that is counted in.
class Headroom {
 public:
  // In packets and messages, so far.
  struct Work {
    uint64_t own = 0;
    uint64_t by_mate = 0;
  };

  void OnTurn(Instant now, Duration took, Work work) {
    if (work.own - last_own_ <= kNextToNoWork) {
      // The limit is for a turn that was preempted, or did some rare chore.
      fixed_cost_ += (std::min(took, 2 * fixed_cost_ + 1us) - fixed_cost_) / kTurnsToLearn;
    } else {
      spent_ += std::max<Duration>(took - fixed_cost_, 0s);
    }
    last_own_ = work.own;
    if (now < began_at_ + kInterval) return;
    const double own = work.own - at_beginning_.own, by_mate = work.by_mate - at_beginning_.by_mate;
    const double needed = own == 0 ? 0 : Milliseconds(spent_) / Milliseconds(now - began_at_) * (own + by_mate) / own;
    spare_ = std::max(1 - needed, 0.0);
    began_at_ = now;
    at_beginning_ = work;
    spent_ = 0s;
  }

  // From 0 to 1, in the last second.
  double spare() const { return spare_; }

 private:
  static constexpr Duration kInterval = 1s;
  static constexpr uint64_t kNextToNoWork = 3;  // a packet, its message and its answer
  static constexpr int kTurnsToLearn = 64;

  Duration fixed_cost_{};
  uint64_t last_own_ = 0;
  Instant began_at_ = kLongAgo;
  Work at_beginning_;
  Duration spent_{};
  double spare_ = 1;
};

}  // namespace hitless::host
