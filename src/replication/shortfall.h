#pragma once

#include <algorithm>

#include "base/time.h"

namespace hitless::replication {

// Tells a link or a standby that has slowed down from a load that has grown, when messages wait for either.
//
// It is the wait that they would have, if the load were only the highest that has been carried without any. A
// quiet pair shows little that way, so the link also owes a share of the best capacity that it was measured to have.
class Shortfall {
 public:
  // For a period in which nothing waited, and the log grew by `bytes`.
  void OnCalm(Duration length, size_t bytes) {
    wait_ = 0s;
    calm_ = {calm_.length + length, calm_.bytes + bytes};
    if (calm_.length >= kEnoughToJudgeBy) Judge();
  }
  // For one in which the link was the limit, and the standby acknowledged `bytes`.
  void OnPressed(Duration length, size_t bytes, double best_capacity) {
    if (bytes_per_ms_ == 0 && calm_.length > 0s) Judge();  // for want of anything better
    calm_ = {};
    if (bytes_per_ms_ == 0) return;
    const double owed_per_second = std::max(1000 * bytes_per_ms_, kShareOwed * best_capacity);
    wait_ = std::max<Duration>(wait_ + length - FromSeconds(bytes / owed_per_second), 0s);
  }

  // A link that has never been calm has shown nothing.
  bool is_negligible() const { return bytes_per_ms_ > 0 && wait_ < kNegligible; }

 private:
  static constexpr Duration kEnoughToJudgeBy = 500ms;
  static constexpr Duration kNegligible = 200ms;  // as much as a few losses in a row cost
  static constexpr double kIdle = 1;
  // The measure is rough, and the log shares the link with the packets that the standby sends.
  static constexpr double kShareOwed = 0.25;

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
  Duration wait_{};
};

}  // namespace hitless::replication
