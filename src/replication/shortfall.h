#pragma once

#include <algorithm>

#include "base/time.h"

namespace hitless::replication {

// Tells a link or a standby that has slowed down from a load that has grown, when messages wait for either.
//
// It is the wait that they would have, if the load were only the highest that has been carried without any. A
// quiet pair shows little that way, so the link also owes a share of the capacity that it was measured to have.
class Shortfall {
 public:
  // For a period in which nothing waited, and the log grew by `bytes`.
  void OnCalm(Duration length, size_t bytes) {
    wait_ = 0s;
    calm_ = {calm_.length + length, calm_.bytes + bytes};
    if (calm_.length >= kEnoughToJudgeBy) Judge();
  }
  // For one in which the link was the limit, and the standby acknowledged `bytes`.
  void OnPressed(Duration length, size_t bytes, double owed_by_measure) {
    if (bytes_per_ms_ == 0 && calm_.length > 0s) Judge();  // for want of anything better
    calm_ = {};
    owed_per_second_ = std::max(1000 * bytes_per_ms_, owed_by_measure);
    if (owed_per_second_ == 0) return;
    wait_ = std::max<Duration>(wait_ + length - FromSeconds(bytes / owed_per_second_), 0s);
  }

  // A link that has been neither calm nor measured has shown nothing.
  bool is_negligible() const { return (bytes_per_ms_ > 0 || owed_per_second_ > 0) && wait_ < kNegligible; }

 private:
  static constexpr Duration kEnoughToJudgeBy = 500ms;
  static constexpr Duration kNegligible = 200ms;  // as much as a few losses in a row cost
  static constexpr double kIdle = 1;

  struct Stretch {
    Duration length{};
    size_t bytes = 0;
  };

  void Judge() {
    bytes_per_ms_ = std::max({bytes_per_ms_, calm_.bytes / Milliseconds(calm_.length), kIdle});
    calm_ = {};
  }

  Stretch calm_;
  double bytes_per_ms_ = 0;
  double owed_per_second_ = 0;
  Duration wait_{};
};

}  // namespace hitless::replication
