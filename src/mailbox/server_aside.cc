// How the server sets messages aside: for an instance, for the operator, or after too many deliveries.
#include <fmt/core.h>

#include "mailbox/connection.h"
#include "mailbox/server.h"

namespace hitless::mailbox {

AsideQueue* Server::AsideOf(const std::string& application) const {
  if (!service_ || AsideQueue::IsMailboxOfOne(application)) return nullptr;
  return &aside_queues_.try_emplace(application, *service_, application).first->second;
}

bool Server::SetAside(const std::string& application, std::span<const AsideItem> items, InstanceId parked_by) {
  return AsideOf(application)->Add(items, most_aside_bytes(), parked_by);
}

// Any instance may ask, since one that has the last copy of a message may have lost its place with the state.
std::optional<frame::Refusal> Server::OnSetAside(const Connection& connection, const frame::SetAside& request) {
  constexpr size_t kLongestText = 128;
  const auto& [added, are_parked, withdrawn] = request.change;
  const auto is_sound = [](const AsideItem& item) {
    return !item.payload.empty() && item.payload.size() <= sctp::kMaxMessageSize &&
           std::max(item.name.size(), item.peer_address.size()) <= kLongestText;
  };
  if (std::max(added.size(), withdrawn.size()) > AsideChange::kMostItems || !std::ranges::all_of(added, is_sound)) {
    return frame::Refusal{frame::Fault::kMalformed, "too much is to be set aside at once"};
  }
  if (outbox_.Backlog(connection.id) > 4 * frame::kMaxCredit) {
    return frame::Refusal{frame::Fault::kOverrun, "it reads no answers"};
  }
  if (!service_) return std::nullopt;
  AsideOf(connection.application)->Remove(withdrawn);
  const bool has_all = SetAside(connection.application, added, are_parked ? connection.instance : InstanceId{});
  Bytes answer;
  AppendRecord(answer, frame::SetAsideOutcome{request.number, has_all});
  outbox_.Send(connection.id, answer);
  return std::nullopt;
}

// An instance may have the message already, so every ownership ends first.
std::optional<std::string> Server::Skip(const std::string& application, DeliveryNumber number, const std::string& name,
                                        int64_t time) {
  FinishCommits();
  AsideQueue* const queue = AsideOf(application);
  std::optional<AsideQueue::Entry> waiting = queue ? queue->FindWaiting(number) : std::nullopt;
  if (!waiting || waiting->item.name != name) return fmt::format("{} no longer waits", name);
  waiting->item.time = time;
  if (!SetAside(application, {&waiting->item, 1})) return "too many messages are set aside already";
  Regroup(application, service_->store.PositionOf(application).workers());
  queue->Skip(*std::move(waiting), most_aside_bytes());
  log_.Write(Severity::kWarning, "message_set_aside",
             fmt::format("The operator has set message {} of '{}' aside.", name, application));
  return std::nullopt;
}

void Server::CountDelivery(const std::string& application) {
  const auto limit = config_.max_deliveries.find(application);
  const Mailbox* const mailbox = service_->store.Find(application);
  if (limit == config_.max_deliveries.end() || !mailbox) return;
  const std::optional<DeliveryNumber> deadly = redeliveries_[application].OnOwnerChanges(*mailbox, limit->second);
  std::optional<AsideQueue::Entry> waiting = deadly ? AsideOf(application)->FindWaiting(*deadly) : std::nullopt;
  if (!waiting) return;
  waiting->item.reason = AsideItem::Reason::kDeadly;
  if (!AsideOf(application)->Skip(*waiting, most_aside_bytes())) return;
  log_.Write(Severity::kAlarm, "message_set_aside",
             fmt::format("{} instances of '{}' in a row have ended over message {}, so it is set aside.", limit->second,
                         application, waiting->item.name));
}

bool Server::DeliverTo(Connection& connection) {
  Attachment& attachment = *connection.attachment;
  const auto redeliveries = redeliveries_.find(connection.application);
  if (redeliveries == redeliveries_.end()) return attachment.Deliver();
  const Mailbox& mailbox = *service_->store.Find(connection.application);
  const std::optional<DeliveryNumber> limit = redeliveries->second.Limit(mailbox);
  if (!limit) return attachment.Deliver();
  const bool more = attachment.Deliver(*limit);
  if (attachment.delivered() >= *limit && mailbox.position().Gives(attachment.share(), *mailbox.Find(*limit))) {
    const auto stuck_after = config_.stuck_after.find(connection.application);
    const Duration survival = 1s + (stuck_after == config_.stuck_after.end() ? 0s : stuck_after->second);
    redeliveries->second.OnHolderHeard(connection.last_heard, survival);
  }
  return more;
}

}  // namespace hitless::mailbox
