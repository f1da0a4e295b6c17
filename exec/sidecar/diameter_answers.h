#pragma once

#include <absl/container/flat_hash_map.h>

#include "sidecar/socket.h"

namespace hitless::exec {

struct Context;

// Gets each Diameter answer to the program that awaits it, through a succession and in the order of its stream.
//
// A program that hands over is still given its answers. If a request lies before one, a relay's answer is left to the
// successor with its Forwards, since each request would need an answer in its turn. Any other is given with the
// request.
class DiameterAnswers {
 public:
  explicit DiameterAnswers(Context& context) : context_(context) {}

  size_t Pass();  // Returns how many it leaves.

  void Inherit(Association& association);  // the forwards that a sidecar of 2.0.1 has left in its checkpoint
  // If not, the association is pumped again when it does.
  bool Admits(Association& association, const client::Event& event);
  // Returns false if a server has had it from a predecessor.
  bool OnRequestWritten(Association& association, Write& request);
  // Makes an answer fit the forward that this program has made. Returns false, and skips its event, if that was on
  // another link, or if the answer is to a predecessor's request.
  bool Readdress(Association& association, uint64_t sequence, client::Message& answer);
  void OnLinkEnded(const Association& association);
  void Forget(OpenReads::Id read);
  void Turn();

 private:
  bool IsOwn(Association& association, uint64_t sequence, const client::Message& answer);

  Context& context_;
  std::set<AssociationRef> waiting_;
  absl::flat_hash_map<OpenReads::Id, Write> withheld_;  // forwards to another server than the predecessor's
  bool has_news_ = false;
  Instant give_up_at_ = kNever;
};

}  // namespace hitless::exec
