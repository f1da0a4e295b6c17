// How the server sets messages aside: for an instance, or for the operator.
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
  const auto& [added, are_parked, withdrawn, retention] = request.change;
  if (std::max(added.size(), withdrawn.size()) > AsideChange::kMostItems ||
      retention.block.size() > 2 * sctp::kMaxMessageSize || !std::ranges::all_of(added, &AsideItem::IsSound)) {
    return frame::Refusal{frame::Fault::kMalformed, "too much is to be set aside at once"};
  }
  if (outbox_.Backlog(connection.id) > 4 * frame::kMaxCredit) {
    return frame::Refusal{frame::Fault::kOverrun, "it reads no answers"};
  }
  if (!service_) return std::nullopt;
  Retain(connection, retention);
  AsideOf(connection.application)->Remove(withdrawn, *PermitRemoval(proof::OwnersWord{.is_given = true}));
  const bool has_all = SetAside(connection.application, added, are_parked ? connection.instance : InstanceId{});
  const bool has_room_for_reads = retention.run == 0 || !RetainedOf(connection.application)->is_full();
  Bytes answer;
  AppendRecord(answer, frame::SetAsideOutcome{request.number, has_all && has_room_for_reads});
  outbox_.Send(connection.id, answer);
  return std::nullopt;
}

// An instance may have the message already, so every ownership ends first.
std::optional<std::string> Server::Skip(const std::string& application, DeliveryNumber number, const std::string& name,
                                        int64_t time) {
  AsideQueue* const queue = AsideOf(application);
  std::optional<AsideQueue::Entry> waiting = queue ? queue->FindWaiting(number) : std::nullopt;
  if (!waiting || waiting->item.name != name)
    return fmt::format("{} no longer waits, or not among the oldest {}", name, frame::kMaxUncommitted);
  waiting->item.time = time;
  if (!SetAside(application, {&waiting->item, 1})) return "too many messages are set aside already";
  Regroup(application, service_->store.PositionOf(application).workers(), Ending::kAsked);
  queue->Skip(*std::move(waiting), most_aside_bytes());
  log_.Write(Severity::kWarning, "message_set_aside",
             fmt::format("The operator has set message {} of '{}' aside.", name, application));
  return std::nullopt;
}

}  // namespace hitless::mailbox
