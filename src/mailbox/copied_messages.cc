#include "mailbox/copied_messages.h"

#include <fmt/core.h>

#include "base/overloaded.h"

namespace hitless::mailbox {

void CopiedMessages::Step(bool is_followed, bool may_be_given_up) {
  const Standing before = standing_;
  if (is_followed) {
    standing_ = Standing::kWithMate;
  } else if (may_be_given_up) {
    standing_ = Standing::kCutOff;
  } else {
    standing_ = before >= Standing::kCutOff ? Standing::kReconfirmed : Standing::kAlone;
  }
  if (standing_ == before) return;
  has_reported_ = false;
  if (before != Standing::kWithMate) return;
  for (const auto& [application, mailbox] : store_.mailboxes()) last_[application] = mailbox.position().last;
}

bool CopiedMessages::AreWithheld(const std::string& application, DeliveryNumber delivered) {
  if (standing_ != Standing::kCutOff || delivered >= LastOf(application)) return false;
  bool finds_message = false;
  store_.Find(application)->Walk(delivered, LastOf(application), [&](DeliveryNumber, const Delivery& delivery) {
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
  return standing_ >= Standing::kCutOff ? LastOf(application) : DeliveryNumber{};
}

// Each later delivery that overtakes the last copied one moves that back by a place.
void CopiedMessages::OnOvertaken(const Overtaken& step) {
  DeliveryNumber& last = last_[step.application];
  if (step.after < last) last = last + static_cast<uint64_t>(step.by.end() - std::ranges::upper_bound(step.by, last));
}

DeliveryNumber CopiedMessages::LastOf(const std::string& application) const {
  const auto found = last_.find(application);
  return found == last_.end() ? DeliveryNumber{} : found->second;
}

}  // namespace hitless::mailbox
