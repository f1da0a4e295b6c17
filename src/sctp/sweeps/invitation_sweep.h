#pragma once

#include "sctp/shards/association_table.h"

namespace hitless::sctp {

// When the mate returns, wakes the associations whose peers must be invited to its address (see invitations.h), and
// those whose paths from there must be probed, as they must when we adopt it. When it leaves, repeats each last SACK
// that went through it: the mate may have hung with that SACK in its hands.
class InvitationSweep {
 public:
  InvitationSweep(Context& context, AssociationTable& association_table)
      : context_(context), association_table_(association_table) {}

  void Begin() {
    walked_ = {};
    next_step_ = context_.now;
  }

  // Returns when to be called again.
  Instant Step() {
    if (next_step_ > context_.now) return next_step_;
    const size_t most = context_.common.lateness.is_behind() ? kPerStepIfBehind : kPerStep;
    for (size_t visits = 0; visits < most; ++visits) {
      const Tcb* const tcb = context_.store.table().After(walked_);
      if (!tcb) return next_step_ = kNever;
      walked_ = tcb->id;
      const Association* const living = association_table_.Find(tcb->id);
      const bool mate_serves = context_.common.mate_serves_since != kNever;
      if (living && living->owes_sack_again()) {
        association_table_.Attend(*tcb).RepeatSack();
      } else if ((mate_serves && Invitations::AreNeeded(*tcb, Other(context_.config.side))) ||
                 (context_.MatesAddressIsUsable() && living && living->HasQuestionsForMate())) {
        association_table_.Attend(*tcb);
      }
    }
    return next_step_ = context_.now + kStep;
  }

 private:
  static constexpr size_t kPerStep = 64;
  static constexpr size_t kPerStepIfBehind = 8;
  static constexpr Duration kStep = 1ms;

  Context& context_;
  AssociationTable& association_table_;
  AssociationId walked_;
  Instant next_step_ = kNever;
};

}  // namespace hitless::sctp
