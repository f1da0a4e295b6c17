#pragma once

#include "mailbox/unconsumed.h"

namespace hitless::mailbox {

// Finds the message that ends every instance of one application. A new primary begins the count again.
//
// An instance takes messages in batches, so its end blames none of them. If ownerships keep ending before the same
// oldest message, the last allowed one is given each message only once it has consumed all earlier ones. The one that
// it has when it ends is deadly. If it outlives a message without consuming it, or consumes all that its predecessors
// were offered, then nothing is.
class Redeliveries {
 public:
  // Returns the deadly message, if there is one.
  std::optional<DeliveryNumber> OnOwnerChanges(const Mailbox& mailbox, uint32_t max_deliveries);
  // The last delivery that may be made now, if there is a limit.
  std::optional<DeliveryNumber> Limit(const Mailbox& mailbox);
  // The instance that has been given that one has been heard.
  void OnHolderHeard(Instant at, Duration survival);

 private:
  void Acquit();

  OldestMessage oldest_;
  DeliveryNumber suspect_;
  uint32_t deliveries_ = 0;
  DeliveryNumber alone_through_;  // zero while messages go in batches
  Instant held_since_ = kNever;
};

}  // namespace hitless::mailbox
