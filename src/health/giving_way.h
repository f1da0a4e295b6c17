#pragma once

#include <map>

#include "health/verdict.h"
#include "pair/application_set.h"
#include "pair/watch.h"

namespace hitless::health {

// The one rule that moves the role for health: the primary gives way when it has failed to reach the peers or an
// application, and the standby would lack less. That cannot send the role back, and every other flaw is only an alert.
//
// A peer or an application that ignores the primary cannot be told from one to which the primary has lost its way. So
// unless it stands for all the traffic there is, it is followed once, and then there is a *pause*, which is twice as
// long each time. But a cause that has reached the primary for a second has not merely followed the role: it was
// repaired, or the move has helped. Its next fault is a new one, so the pause then ends.
class GivingWay {
 public:
  explicit GivingWay(const pair::Watch& watch) : watch_(watch) {}

  // `adopts`: a machine that misses some peers would lose its address as standby. Otherwise a swap helps none of them.
  // `heard`, `missed`: the applications that the primary hears, and those that only the standby does.
  // `misses_network`: the peers that it misses are all those of one network, and no single peer can bring that about.
  bool IsDue(const Verdict& verdict, bool adopts, const pair::ApplicationSet& heard, const pair::ApplicationSet& missed,
             bool misses_network = false);
  // This node has become the standby.
  void OnGaveWay();
  // In either role. `primary_does_better`: it reaches a peer for which the standby is blamed.
  void NoteRepairs(const Verdict& verdict, const pair::ApplicationSet& heard_by_standby_alone,
                   bool primary_does_better = false);

 private:
  // A cause is a bit of an pair::ApplicationSet. Peers share the next, because a new address makes a new peer.
  static constexpr size_t kSomePeers = pair::ApplicationSet().size();

  struct Pause {
    // It is noted when the primary asks, because whoever gave a cause can take it away before the roles have swapped.
    bool is_asked_for = false;
    AwakeTime until = kLongAgoAwake;
    Duration length{};
    AwakeTime unrepaired_at = kLongAgoAwake;
  };

  bool Ask(size_t cause);

  const pair::Watch& watch_;
  std::map<size_t, Pause> pauses_;  // by cause
};

}  // namespace hitless::health
