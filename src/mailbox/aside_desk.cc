#include "mailbox/aside_desk.h"

#include <fmt/core.h>

#include "mailbox/send_memory.h"

namespace hitless::mailbox {

AsideQueue* AsideDesk::AsideOf(const std::string& application) {
  if (AsideQueue::IsMailboxOfOne(application)) return nullptr;
  AsideQueue& queue = aside_queues_.try_emplace(application, service_, application).first->second;
  absl::flat_hash_set<uint32_t> libraries;
  for (const auto& [id, each] : connections_) {
    if (each->library != InstanceId{}) libraries.insert(AsideQueue::TagOf(each->library));
  }
  queue.SetConnected(std::move(libraries));
  return &queue;
}

// All that the libraries can have had when a lineage ended: its unconfirmed sends, and the messages in their buffers.
// Those are charged up to twice what their frames take.
size_t AsideDesk::MostParkedBytes() const {
  const size_t messages = std::min(config_.receive_memory, 2 * frame::kMaxCredit * connections_.size());
  return config_.send_memory + kSendMemorySlack + messages;
}

bool AsideDesk::SetAside(const std::string& application, std::span<const AsideItem> items, InstanceId parked_by) {
  return AsideOf(application)
      ->Add(items, parked_by != InstanceId{} ? MostParkedBytes() : MostAsideBytes(config_), parked_by);
}

bool AsideDesk::Change(const Connection& connection, const AsideChange& change) {
  const auto& [added, are_parked, withdrawn, retention, parked_in] = change;
  Retain(connection, retention);
  AsideQueue& queue = *AsideOf(connection.application);
  queue.Remove(withdrawn, *PermitRemoval(proof::OwnersWord{.is_given = true}));
  const bool has_all = SetAside(connection.application, added, are_parked ? connection.library : InstanceId{});
  if (!parked_in.empty()) queue.ReleaseEarlierCopies(change);
  return has_all && (retention.run == 0 || !RetainedOf(connection.application)->is_full());
}

RetainedReads* AsideDesk::RetainedOf(const std::string& application) {
  if (AsideQueue::IsMailboxOfOne(application)) return nullptr;
  RetainedReads& reads = retained_reads_.try_emplace(application, service_, application).first->second;
  // One application has an eighth of the receive memory, and all together a quarter.
  reads.set_room(config_.receive_memory / 4 / std::max<size_t>(retaining_applications_, 2));
  const Connection* const owner = FindAttached(connections_, application);
  reads.NoteOwner(owner != nullptr, owner != nullptr && owner->is_inside);
  return &reads;
}

void AsideDesk::Retain(const Connection& connection, const Retention& change) {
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

void AsideDesk::SweepRetained(Instant now) {
  const std::vector<std::string> applications = RetainedReads::ApplicationsIn(service_.store);
  retaining_applications_ =
      std::ranges::count_if(applications, [&](const std::string& each) { return RetainedOf(each)->bytes() != 0; });
  for (const std::string& application : applications) {
    RetainedReads& reads = *RetainedOf(application);
    reads.Sweep(now);
    reads.WatchPausedOwners(now, std::bind_front(&AsideDesk::HasLetGo, this));
  }
}

bool AsideDesk::HasLetGo(uint32_t former_owner) const {
  const auto is_meant = [&](InstanceId instance) { return AsideQueue::TagOf(instance) == former_owner; };
  return succession_.HasDeparted(is_meant) &&
         std::ranges::none_of(connections_, [&](const auto& each) { return is_meant(each.second->instance); });
}

}  // namespace hitless::mailbox
