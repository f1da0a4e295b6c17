#pragma once

#include "mailbox/store.h"
#include "sctp/state/reuse.h"

namespace hitless::mailbox {

// Restates a store to one follower, which hears the live facts meanwhile. Deliveries go from the newest to the oldest,
// so the follower always holds a suffix of each mailbox, and one that is committed in the meantime is never sent.
class Snapshot {
 public:
  // Emits every mailbox's position.
  Snapshot(const Store& store, Recorder& out, sctp::Reuser* reuser = nullptr);

  // Emits a few deliveries; false when none is left. The follower must already have every association.
  bool StepPayloads();

 private:
  struct Remainder {
    sctp::QueueName queue;
    DeliveryNumber newest;  // that the follower lacks
  };

  const Store& store_;
  Recorder& out_;
  sctp::Reuser* const reuser_;
  std::vector<Remainder> remainders_;
};

}  // namespace hitless::mailbox
