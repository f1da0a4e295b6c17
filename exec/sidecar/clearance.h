#pragma once

#include "sidecar/association.h"

namespace hitless::exec {

struct Context;

// For a program whose effects cannot be seen, the read itself may be the effect. So it is given a message only once
// the pair has a mark that puts the message in doubt. A sidecar that outlives the program takes back the marks of what
// was not read.
//
// Marks go in rounds, one at a time. Each association has a window of messages that are marked and unread, which is
// what the machine's death sets aside needlessly. It grows only while the program runs dry behind it.
class Clearance {
 public:
  explicit Clearance(Context& context) : context_(context) {}

  void Begin();
  // If not, the association is pumped again when it does.
  bool Admits(Association& association, const client::Event& event);
  bool Ask();      // before a commit; returns whether a round has begun
  bool Collect();  // Returns whether a round has ended.
  void TakeBack();
  void Forget();

 private:
  Context& context_;
  bool is_needed_ = false;
  std::set<AssociationRef> waiting_;
  std::vector<std::pair<AssociationRef, uint64_t>> round_;  // with the last event that is marked
  uint64_t round_mark_ = 0;
};

}  // namespace hitless::exec
