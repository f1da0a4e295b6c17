#pragma once

#include "health/context.h"
#include "sctp/state/store.h"

namespace hitless::health {

// A peer sends nothing to an address that its own heartbeat has not confirmed (RFC 9260, 5.4), and asks no more once it
// closes. So unless addresses move, an association that opened while one machine was away depends on the other until
// that peer has asked again. One that takes longer than the promised stall is left to be listed as exposed.
class Confirmations {
 public:
  explicit Confirmations(const Context& context) : context_(context) {}

  void Step(const sctp::Store& store, bool all_miss_a_machine);
  bool are_awaited() const { return !done_ && context_.steering.is_plain(); }

 private:
  bool IsAwaited(const sctp::Tcb& tcb) const;

  const Context& context_;
  bool all_missed_ = false;
  AwakeTime missed_since_ = kLongAgoAwake;
  AwakeTime reachable_since_ = kLongAgoAwake;
  AssociationId first_since_;  // that may have opened since then
  AssociationId walked_;
  bool done_ = true;
};

}  // namespace hitless::health
