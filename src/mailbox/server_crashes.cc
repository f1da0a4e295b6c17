// How the server finds a message that crashes its application, with `max_deliveries`. redeliveries.h has the rule.
#include <fmt/core.h>

#include "mailbox/connection.h"
#include "mailbox/server.h"

namespace hitless::mailbox {

void Server::NoteFailure(const Connection& connection) {
  if (!connection.attachment || connection.is_at_rest || !config_.max_deliveries.contains(connection.application))
    return;
  redeliveries_[connection.application].OnVanished(connection.instance, connection.attachment->in_hand());
}

void Server::CountCrashes(const std::string& application) {
  const auto limit = config_.max_deliveries.find(application);
  const auto counted = redeliveries_.find(application);
  if (limit == config_.max_deliveries.end() || counted == redeliveries_.end()) return;
  const Mailbox& mailbox = *service_->store.Find(application);
  for (const DeliveryNumber deadly : counted->second.OnOwnerChanges(mailbox, limit->second)) {
    std::optional<AsideQueue::Entry> waiting = AsideOf(application)->FindWaiting(deadly);
    if (!waiting) continue;
    waiting->item.reason = AsideItem::Reason::kDeadly;
    if (!AsideOf(application)->Skip(*waiting, most_aside_bytes())) continue;
    log_.Write(Severity::kAlarm, "message_set_aside",
               fmt::format("{} instances of '{}' in a row have ended over message {}, so it is set aside.",
                           limit->second, application, waiting->item.name));
  }
}

bool Server::DeliverTo(Connection& connection) {
  Attachment& attachment = *connection.attachment;
  const auto counted = redeliveries_.find(connection.application);
  if (counted == redeliveries_.end() || !config_.max_deliveries.contains(connection.application))
    return attachment.Deliver();
  const Mailbox& mailbox = *service_->store.Find(connection.application);
  const Trial::Limit limit = attachment.trial().Look(mailbox, attachment.share(), counted->second,
                                                     config_.max_deliveries.at(connection.application));
  const bool more = attachment.Deliver(limit.through);
  if (attachment.delivered() >= limit.through && !connection.is_at_rest) {
    const auto stuck_after = config_.stuck_after.find(connection.application);
    const Duration survival = 1s + (stuck_after == config_.stuck_after.end() ? 0s : stuck_after->second);
    if (const std::optional<DeliveryNumber> outlived =
            attachment.trial().OnHolderHeard(connection.last_heard, survival))
      counted->second.Acquit(*outlived, mailbox.Find(*outlived)->association());
  }
  return more || limit.is_searching;
}

}  // namespace hitless::mailbox
