#pragma once

#include "mailbox/store.h"
#include "sctp/state/reuse.h"
#include "sctp/state/tcb.h"

namespace hitless::mailbox {

// Restates a store to one follower, which hears the live facts meanwhile. Deliveries go from the newest to the oldest,
// so the follower always holds a suffix of each mailbox, and one that is committed in the meantime is never sent.
class Snapshot {
 public:
  // Emits every mailbox's position.
  Snapshot(const Store& store, Recorder& out, sctp::Reuser* reuser = nullptr);

  // Emits a few deliveries; false when none is left. The follower must already have every association.
  bool StepPayloads();
  // Before that: emits one of the `count` newest deliveries of some mailbox, of which failed sends count for nothing.
  // False when none is left. The follower must be given a message's association before the message.
  bool StepNewest(size_t count);
  // Just before the end of an association, of whose sends the follower lacks the oldest `count`. Their notices are
  // restated like any other payload, unless they are committed first.
  void LeaveOutSends(const sctp::Tcb& tcb, size_t count);

 private:
  struct Remainder {
    sctp::QueueName queue;
    std::shared_ptr<DeliveryNumber> bookmark;
    DeliveryNumber& newest = *bookmark;  // that the follower lacks
    size_t hurried = 0;
    AssociationId checkpoints_after;
    uint64_t table_after = 0;
    std::optional<uint64_t> table_through;  // Later rows come with the live facts.
  };

  // Other deliveries may move in between them, but no failure notice does.
  struct Blanks {
    std::string application;
    std::shared_ptr<DeliveryNumber> after;
    std::shared_ptr<DeliveryNumber> newest;
  };

  bool FillBlanks();                                 // Returns whether some are left.
  size_t RestateNewest(const Remainder& remainder);  // returns its size
  // Each returns whether some are left, when `emitted` has reached a step's worth.
  bool RestateAside(const Mailbox& mailbox, Remainder& remainder, size_t& emitted);
  bool RestateTable(Remainder& remainder);
  bool RestateCheckpoints(const Mailbox& mailbox, Remainder& remainder, size_t& emitted);

  const Store& store_;
  Recorder& out_;
  sctp::Reuser* const reuser_;
  std::vector<Remainder> remainders_;
  std::vector<Blanks> blanks_;
  uint64_t last_release_piece_ = 0;
};

}  // namespace hitless::mailbox
