#pragma once

#include <map>
#include <optional>

#include "pair/application_set.h"
#include "pair/watch.h"

namespace hitless::health {

// Finds out which applications reach one machine's mate, but not that machine. Each has timers of its own, so what one
// does neither excuses nor blames another.
//
// The client library keeps a connection to both nodes and pings on each, and it hangs up on a node that it does not
// hear. So pings that go on arriving show that the way is open in both directions.
class Audience {
 public:
  // An application that has just started, or has got its network back, finds the two nodes at different times.
  static constexpr Duration kTimeToConnect = 1500ms;

  explicit Audience(const pair::Watch& watch) : watch_(watch) {}

  // Each set has the applications that a node has heard within Config::application_silence. A mate that is silent has
  // none, but they are not new to it when it is heard again.
  void Step(const pair::ApplicationSet& ours, const std::optional<pair::ApplicationSet>& mates);
  // Those that only the mate hears at the next step are missed at once.
  void Distrust() { is_distrusted_ = true; }

  const pair::ApplicationSet& missed() const { return missed_; }
  bool misses_application() const { return is_distrusted_ || missed_.any(); }

 private:
  struct Timers {
    AwakeTime mate_gained_at = kLongAgoAwake;
    AwakeTime absent_since = kLongAgoAwake;  // from this machine alone
    // One that never stays for as long as it may take to connect uses that time up over its visits.
    Duration connecting_for{};
  };

  const pair::Watch& watch_;
  pair::ApplicationSet mates_;
  pair::ApplicationSet absent_;      // Only the mate hears them.
  pair::ApplicationSet missed_;      // It has been so for too long.
  std::map<size_t, Timers> timers_;  // by bit
  AwakeTime stepped_at_ = kLongAgoAwake;
  bool is_distrusted_ = true;
};

}  // namespace hitless::health
