#include "mailbox/copied_messages.h"

#include <fmt/core.h>

#include "base/overloaded.h"

namespace hitless::mailbox {

void CopiedMessages::Step(bool is_followed, bool may_be_given_up) {
  const Standing unfollowed = may_be_given_up ? Standing::kCutOff : Standing::kAlone;
  const Standing before = std::exchange(standing_, is_followed ? Standing::kWithMate : unfollowed);
  if (standing_ == before) return;
  has_reported_ = false;
  for (const auto& [application, mailbox] : store_.mailboxes()) {
    Marks& marks = marks_[application];
    if (before == Standing::kWithMate) marks.last = mailbox.position().last;
    if (standing_ != Standing::kCutOff) continue;
    marks.in_doubt = marks.last;
    marks.offered = mailbox.position().offered;
  }
}

// What an earlier instance was offered, and left unconsumed, comes flagged anyway. It must not hold up all the rest.
bool CopiedMessages::AreWithheld(const std::string& application, DeliveryNumber delivered) {
  if (standing_ != Standing::kCutOff) return false;
  const Marks& marks = marks_[application];
  const Mailbox& mailbox = *store_.Find(application);
  const DeliveryNumber after = std::max(delivered, std::min(marks.offered, mailbox.position().maybe_seen));
  if (after >= marks.last) return false;
  bool finds_message = false;
  mailbox.Walk(after, marks.last, [&](DeliveryNumber, const Delivery& delivery) {
    delivery.Visit(Overloaded{[&](const Received&) { finds_message = true; }, [](const auto&) {}});
    return !finds_message;
  });
  if (finds_message && !std::exchange(has_reported_, true)) {
    log_.Write(Severity::kAlarm, "messages_withheld",
               fmt::format("Application '{}' may have had its next messages from the mate's spool. They wait until the "
                           "mate or the arbiter confirms this primary.",
                           application));
  }
  return finds_message;
}

DeliveryNumber CopiedMessages::MaybeSeenThrough(const std::string& application) const {
  const auto found = marks_.find(application);
  return found == marks_.end() ? DeliveryNumber{} : found->second.in_doubt;
}

// Each later delivery that overtakes the last copied one moves that back by a place.
void CopiedMessages::OnOvertaken(const Overtaken& step) {
  Marks& marks = marks_[step.application];
  for (DeliveryNumber* const mark : {&marks.last, &marks.in_doubt}) {
    if (step.after < *mark)
      *mark = *mark + static_cast<uint64_t>(step.by.end() - std::ranges::upper_bound(step.by, *mark));
  }
}

}  // namespace hitless::mailbox
