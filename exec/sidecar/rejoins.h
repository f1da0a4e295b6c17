#pragma once

#include <map>
#include <set>

#include "sidecar/association.h"

namespace hitless::exec {

struct Context;

// Keeps a peer's associations in their order for a successor.
//
// A peer may end one and open the next while no program runs. A successor that read the second's opening before the
// first's end would then tear down what it had just set up. So the messages of a new association wait while the
// program is working towards the end of an earlier one, from the same address and to the same port.
class Rejoins {
 public:
  explicit Rejoins(Context& context) : context_(context) {}

  void OnDown(Association& association);
  // If not, the association is pumped again when it does.
  bool Admits(Association& association);
  void Tick();

 private:
  using Origin = std::pair<IpAddress, uint16_t>;  // with our port
  struct Ended {
    AssociationRef association;
    Instant came_at;  // its Down
    uint64_t had_through = 0;
    Instant progress_at;
  };

  Context& context_;
  std::multimap<Origin, Ended> ended_;  // whose ends the program has yet to read
  std::set<AssociationRef> waiting_;
};

}  // namespace hitless::exec
