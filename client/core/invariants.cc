// What holds of the library's own records after every round of calls. No frame from a gateway can make any of it false.

#include "base/assert.h"
#include "core/core.h"

namespace hitless::client {

void Core::CheckInvariants() const {
  HITLESS_RULE(OnlyTakenEventsAreCommitted, inbox_.committed() <= inbox_.taken());
  HITLESS_RULE(OnlyIssuedTicketsAreSettled, inbox_.settled() <= last_ticket_);
  HITLESS_RULE(EveryWaitingLossHasItsRecord, inbox_.losses_waiting() <= losses_.size());
  const bool believes_it_owns = inbox_.owner() && inbox_.losses_waiting() == 0;
  HITLESS_RULE(ApplicationOwnsOnlyWhatTheLibraryOwns, !believes_it_owns || (current_ && current_->owner()));
  if (!current_) return;
  HITLESS_RULE(EndedLineageIsNeverRejoined, std::ranges::count(ended_, current_->lineage()) == 0);
  current_->CheckInvariants();
}

void Session::CheckInvariants() const {
  HITLESS_RULE(OnlyTakenDeliveriesAreCommitted,
               cursor_.committed() <= cursor_.taken() && cursor_.taken() <= cursor_.received());
  HITLESS_RULE(OnlyAnOwnerMakesRequests, owner_ || backlog_.size() == 0);
  HITLESS_RULE(RequestIsKeptUntilAccepted, accepted_ >= last_request_ || backlog_.size() > 0);
}

}  // namespace hitless::client
