#pragma once

#include <optional>

#include "pair/fitness.h"
#include "pair/watch.h"

namespace hitless::pair {

// Finds out whether an application reaches the mate, but not this machine.
//
// The client library keeps a connection to both nodes and pings on each, and it hangs up on a node that it does not
// hear. So pings that go on arriving show that the way is open in both directions.
class Audience {
 public:
  explicit Audience(const Watch& watch) : watch_(watch) {}

  // Each set has the applications that a node has heard within Config::application_silence. A mate that is silent has
  // none, but they are not new to it when it is heard again.
  void Step(ApplicationSet ours, std::optional<ApplicationSet> mates) {
    if (mates && (*mates & ~std::exchange(mates_, *mates))) mate_gained_at_ = watch_.awake();
    ours_ = ours;
    if ((mates.value_or(0) & ~ours) == 0) {
      misses_ = false;
      complete_at_ = watch_.awake();
    } else if (watch_.AwakeSince(complete_at_) >= kTimeout && watch_.AwakeSince(mate_gained_at_) >= kTimeToConnect) {
      misses_ = true;
    }
  }
  // Until it has heard all that the mate does.
  void Distrust() { misses_ = true; }

  ApplicationSet heard() const { return ours_; }
  ApplicationSet missed() const { return mates_ & ~ours_; }
  bool misses_application() const { return misses_; }

 private:
  static constexpr Duration kTimeout = 250ms;  // TCP takes 200 ms to make good a lost segment.
  // An application that has just started, or has got its network back, finds the two nodes at different times.
  static constexpr Duration kTimeToConnect = 1500ms;

  const Watch& watch_;
  ApplicationSet ours_ = 0;
  ApplicationSet mates_ = 0;
  bool misses_ = true;
  AwakeTime complete_at_ = kLongAgoAwake;
  AwakeTime mate_gained_at_ = kLongAgoAwake;
};

}  // namespace hitless::pair
