#pragma once

#include <optional>

#include "pair/fitness.h"
#include "pair/watch.h"

namespace hitless::pair {

// Finds out whether an application reaches one machine's mate, but not that machine.
//
// The client library keeps a connection to both nodes and pings on each, and it hangs up on a node that it does not
// hear. So pings that go on arriving show that the way is open in both directions.
class Audience {
 public:
  // An application that has just started, or has got its network back, finds the two nodes at different times.
  static constexpr Duration kTimeToConnect = 1500ms;

  explicit Audience(const Watch& watch) : watch_(watch) {}

  // Each set has the applications that a node has heard within Config::application_silence. A mate that is silent has
  // none, but they are not new to it when it is heard again.
  void Step(ApplicationSet ours, std::optional<ApplicationSet> mates) {
    if (mates && (*mates & ~std::exchange(mates_, *mates))) mate_gained_at_ = watch_.awake();
    if ((mates.value_or(0) & ~ours) == 0) {
      misses_ = false;
      complete_at_ = watch_.awake();
    } else if (watch_.AwakeSince(complete_at_) >= kTimeout && watch_.AwakeSince(mate_gained_at_) >= kTimeToConnect) {
      misses_ = true;
    }
  }
  // Until it has heard all that the mate does.
  void Distrust() { misses_ = true; }

  bool misses_application() const { return misses_; }

 private:
  static constexpr Duration kTimeout = 250ms;  // TCP takes 200 ms to make good a lost segment.

  const Watch& watch_;
  ApplicationSet mates_ = 0;
  bool misses_ = true;
  AwakeTime complete_at_ = kLongAgoAwake;
  AwakeTime mate_gained_at_ = kLongAgoAwake;
};

}  // namespace hitless::pair
