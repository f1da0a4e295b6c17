#pragma once

#include "flow/allowance.h"

namespace hitless::flow {

// Sets the allowance from how long the peers' packets wait. It knows neither the node's capacity nor what limits it.
//
// While packets wait, what is served is the capacity. So the peers get that rate, times the target over the wait.
// A backlog that is draining is no overload: its packets are served in their order, which is as fair as can be.
class Regulator {
 public:
  // Every few milliseconds, with the least wait since the last call, and the bytes that were served.
  void Step(Duration passed, Duration wait, double bytes);
  void SetLinger(Duration linger) { allowance_.linger = linger; }

  const Allowance& allowance() const { return allowance_; }
  double usual_wait_ms() const { return wait_ms_; }

 private:
  void LearnHabits(Duration passed, double bytes);
  bool ShouldLimit() const;

  Allowance allowance_;
  double served_ = 0;      // bytes a millisecond, smoothed
  double wait_ms_ = 0;     // likewise
  double factor_ = 1;      // of what is served, that is allowed
  double free_habit_ = 0;  // what is left of the habits from before the limit
  Duration limited_for_{};
  Duration age_{};          // of the habits
  Duration growing_for_{};  // a long queue
  Duration calm_for_{};
};

}  // namespace hitless::flow
