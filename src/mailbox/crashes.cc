#include "mailbox/crashes.h"

#include <fmt/core.h>

namespace hitless::mailbox {

void Crashes::NoteFailure(const Connection& connection) {
  const std::optional<InHand> work = connection.work();
  if (work && config_.max_deliveries.contains(connection.application))
    redeliveries_[connection.application].OnVanished(connection.instance, *work);
}

void Crashes::NoteReturn(const Connection& connection) {
  if (const auto counted = redeliveries_.find(connection.application); counted != redeliveries_.end())
    counted->second.OnReturned(connection.instance);
}

void Crashes::OnOwnerChanges(const std::string& application) {
  const auto limit = config_.max_deliveries.find(application);
  const auto counted = redeliveries_.find(application);
  if (limit == config_.max_deliveries.end() || counted == redeliveries_.end()) return;
  const Mailbox& mailbox = *service_.store.Find(application);
  for (const DeliveryNumber deadly : counted->second.OnOwnerChanges(mailbox, limit->second)) {
    std::optional<AsideQueue::Entry> waiting = aside_.AsideOf(application)->FindWaiting(deadly);
    // A worker that has been given the message since must be able to commit it.
    if (!waiting || FindAttached(connections_, application, mailbox.Find(deadly)->association()) != nullptr) continue;
    waiting->item.reason = AsideItem::Reason::kDeadly;
    if (!aside_.AsideOf(application)->Skip(*waiting, AsideDesk::MostAsideBytes(config_))) continue;
    log_.Write(Severity::kAlarm, "message_set_aside",
               fmt::format("{} instances of '{}' in a row have ended over message {}, so it is set aside.",
                           limit->second, application, waiting->item.name));
  }
}

bool Crashes::DeliverTo(Connection& connection) {
  Attachment& attachment = *connection.attachment;
  const auto counted = redeliveries_.find(connection.application);
  if (counted == redeliveries_.end() || !config_.max_deliveries.contains(connection.application))
    return attachment.Deliver();
  const Mailbox& mailbox = *service_.store.Find(connection.application);
  const Trial::Limit limit =
      attachment.trial().Look(connection.last_heard, mailbox, attachment.share(), counted->second,
                              config_.max_deliveries.at(connection.application));
  if (limit.ends_search) counted->second.EndSearch();
  const bool more = attachment.Deliver(limit.through);
  const DeliveryNumber last_blamed = counted->second.last_blamed();
  if (attachment.delivered() >= std::min(limit.through, last_blamed) &&
      connection.occupation == frame::Occupation::kAtWork) {
    const auto stuck_after = config_.stuck_after.find(connection.application);
    // One that has come back for more has only put the message by. It is idle because the others are held back.
    const bool has_come_back = connection.outlived >= std::min(attachment.last_given(), last_blamed);
    if (has_come_back && attachment.in_trial_of()) attachment.ExcuseIdleness();
    if (connection.outlived && !has_come_back) attachment.trial().OnHolderBusy();
    const Duration survival = counted->second.TimeToOutlive() +
                              (has_come_back || stuck_after == config_.stuck_after.end() ? 0s : stuck_after->second);
    if (const std::optional<DeliveryNumber> outlived =
            attachment.trial().OnHolderHeard(connection.last_heard, survival))
      counted->second.Acquit(*outlived, mailbox.Find(*outlived)->association());
  }
  return more || limit.is_unfinished;
}

}  // namespace hitless::mailbox
