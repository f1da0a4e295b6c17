#pragma once

#include <bitset>

#include "pair/fitness.h"
#include "pair/verdict.h"
#include "pair/watch.h"

namespace hitless::pair {

// The one rule that moves the role for health: the primary gives way when it has failed to reach the peers or an
// application, and the standby would lack less. That cannot send the role back, and every other flaw is only an alert.
//
// A peer or an application that ignores the primary cannot be told from one to which the primary has lost its way. So
// unless it stands for all the traffic there is, it is followed once, and then must wait twice as long each time. In a
// year that is twenty switchovers on each machine.
class GivingWay {
 public:
  explicit GivingWay(const Watch& watch) : watch_(watch) {}

  // `adopts`: a machine that misses some peers would lose its address as standby. Otherwise a swap helps none of them.
  // `heard`, `missed`: the applications that the primary hears, and those that only the standby does.
  bool IsDue(const Verdict& verdict, bool adopts, ApplicationSet heard, ApplicationSet missed);
  // This node has become the standby.
  void OnGaveWay();

 private:
  // One for each bit of an ApplicationSet. Peers share the last, because a new address makes a new peer.
  static constexpr size_t kCauses = 65;
  static constexpr size_t kSomePeers = kCauses - 1;
  using Causes = std::bitset<kCauses>;

  struct Pause {
    AwakeTime until = kLongAgoAwake;
    Duration length{};
  };

  const Watch& watch_;
  // They are noted when the primary asks, because whoever gave a cause can take it away before the roles have swapped.
  Causes asked_for_;
  std::array<Pause, kCauses> pauses_;
};

}  // namespace hitless::pair
