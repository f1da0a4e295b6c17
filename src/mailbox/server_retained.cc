// How the server keeps the reads that programs under `hitless exec` have it retain.
#include <fmt/core.h>

#include "mailbox/connection.h"
#include "mailbox/server.h"

namespace hitless::mailbox {

RetainedReads* Server::RetainedOf(const std::string& application) {
  if (!service_ || AsideQueue::IsMailboxOfOne(application)) return nullptr;
  RetainedReads& reads = retained_reads_.try_emplace(application, *service_, application).first->second;
  // One application has an eighth of the receive memory, and all together a quarter.
  reads.set_room(config_.receive_memory / 4 / std::max<size_t>(retaining_applications_, 2));
  reads.NoteOwner(FindAttached(application) != nullptr);
  return &reads;
}

void Server::Retain(const Connection& connection, const Retention& change) {
  constexpr Duration kWarnEvery = 1min;
  RetainedReads& reads = *RetainedOf(connection.application);
  reads.Change(connection.instance, change);
  if (!reads.is_full() || connection.last_heard < warned_of_retained_at_ + kWarnEvery) return;
  warned_of_retained_at_ = connection.last_heard;
  log_.Write(Severity::kAlarm, "retained_reads_full",
             fmt::format("The retained reads of '{0}' fill their room, so its program is given no messages until a "
                         "disk has taken some. `hitless mailbox drop -a {0} --retained` makes room.",
                         connection.application));
}

void Server::SweepRetained(Instant now) {
  const std::vector<std::string> applications = RetainedReads::ApplicationsIn(service_->store);
  retaining_applications_ =
      std::ranges::count_if(applications, [&](const std::string& each) { return RetainedOf(each)->bytes() != 0; });
  for (const std::string& application : applications) {
    RetainedReads& reads = *RetainedOf(application);
    reads.Sweep(now);
    reads.WatchPausedOwners(now, std::bind_front(&Server::HasLetGo, this));
  }
}

bool Server::HasLetGo(uint32_t former_owner) const {
  const auto is_meant = [&](InstanceId instance) { return AsideQueue::TagOf(instance) == former_owner; };
  return succession_.HasDeparted(is_meant) &&
         std::ranges::none_of(connections_, [&](const auto& each) { return is_meant(each.second->instance); });
}

// A library draws a new name once it has heard of its deposition.
void Server::Rename(Connection& connection, InstanceId instance) {
  const bool is_new = AsideQueue::TagOf(instance) != AsideQueue::TagOf(connection.instance);
  if (is_new && connection.instance != InstanceId{}) succession_.OnDeparted(connection.instance);
  connection.instance = instance;
}

}  // namespace hitless::mailbox
