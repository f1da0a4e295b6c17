#pragma once

#include "sidecar/socket.h"

namespace hitless::exec {

struct Context;

// Gets each Diameter answer to the program that awaits it, through a planned restart and in the order of its stream.
//
// A program that hands over is still given its answers. If a request lies before one, a relay's answer is left to the
// successor with its Forwards, since each request would need an answer in its turn. Any other is given with the
// request.
class DiameterAnswers {
 public:
  explicit DiameterAnswers(Context& context) : context_(context) {}

  size_t Pass();  // Returns how many it leaves.
  void HandOver();

  void Inherit(Association& association);
  // If not, the association is pumped again when it does.
  bool Admits(Association& association, const client::Event& event);
  // Returns false if the peer has had it from a predecessor.
  bool OnRequestWritten(const Association& association, ByteView request);
  void Turn();

 private:
  Context& context_;
  std::set<AssociationRef> waiting_;
  bool has_news_ = false;
  Instant give_up_at_ = kNever;
};

}  // namespace hitless::exec
