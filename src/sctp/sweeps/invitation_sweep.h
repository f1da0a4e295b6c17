#pragma once

#include "sctp/association/roster.h"

namespace hitless::sctp {

// When the mate returns, wakes the associations whose peers must be invited to its address (see invitations.h), and
// those whose paths through it must be probed.
class InvitationSweep {
 public:
  InvitationSweep(Context& context, Roster& roster) : context_(context), roster_(roster) {}

  void Begin() {
    walked_ = {};
    next_step_ = context_.now;
  }

  // Returns when to be called again.
  Instant Step() {
    if (next_step_ > context_.now) return next_step_;
    for (size_t visits = 0; visits < kPerStep; ++visits) {
      const Tcb* const tcb = context_.store.table().After(walked_);
      if (!tcb) return next_step_ = kNever;
      walked_ = tcb->id;
      const Association* const living = roster_.Find(tcb->id);
      if (Invitations::AreNeeded(*tcb, Other(context_.config.side)) || (living && living->HasQuestionsForMate())) {
        roster_.Attend(*tcb);
      }
    }
    return next_step_ = context_.now + kStep;
  }

 private:
  static constexpr size_t kPerStep = 64;
  static constexpr Duration kStep = 1ms;

  Context& context_;
  Roster& roster_;
  AssociationId walked_;
  Instant next_step_ = kNever;
};

}  // namespace hitless::sctp
