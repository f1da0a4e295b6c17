// What the server reports of its applications.
#include "mailbox/connection.h"
#include "mailbox/server.h"

namespace hitless::mailbox {

Duration Server::DeliveriesWait() const {
  constexpr Duration kPerMessage = 2us;
  Duration longest{};
  for (const auto& [id, connection] : connections_) {
    if (!connection->attachment) continue;
    const Position& position = service_->store.Find(connection->application)->position();
    const Duration to_work_off = kPerMessage * (position.last - position.offered);
    longest = std::max(longest, std::min(connection->delay.At(connection->last_heard), to_work_off));
  }
  return longest;
}

uint64_t Server::HeardSince(Instant since) const {
  uint64_t bits = 0;
  for (const auto& [id, connection] : connections_) {
    if (connection->last_heard >= since) bits |= connection->application_bits;
  }
  return bits;
}

std::set<std::string> Server::NamesHeardSince(Instant since) const {
  std::set<std::string> names;
  for (const auto& [id, connection] : connections_) {
    if (connection->greeted && connection->last_heard >= since) names.insert(connection->application);
  }
  return names;
}

std::vector<ApplicationStatus> Server::Describe() const {
  std::map<std::string, ApplicationStatus> by_name;
  for (const std::string& name : ConfiguredApplications()) by_name[name] = {};
  for (const auto& [id, connection] : connections_) {
    if (!connection->greeted) continue;
    ApplicationStatus& status = by_name[connection->application];
    ++status.connections;
    status.attached = status.attached || connection->attachment;
    status.candidates += connection->candidacy ? 1 : 0;
  }
  if (service_) {
    for (const auto& [name, mailbox] : service_->store.mailboxes()) {
      if (AsideQueue::IsMailboxOfOne(name)) {
        const std::string application = name.substr(0, name.size() - AsideQueue::kSuffix.size());
        by_name[application].set_aside = AsideOf(application)->size();
        continue;
      }
      ApplicationStatus& status = by_name[name];
      status.uncommitted = mailbox.size() + mailbox.aside().size();
      status.not_yet_offered = mailbox.position().last - mailbox.position().offered;
      if (const auto age = ages_.find(name); age != ages_.end()) status.oldest_unconsumed = age->second.age();
      status.checkpoint_size = mailbox.position().checkpoint.size();
      if (const Table* const table = service_->store.FindTable(name))
        std::tie(status.table_entries, status.table_bytes) = std::pair(table->entries(), table->charge());
    }
  }
  std::vector<ApplicationStatus> statuses;
  for (auto& [name, status] : by_name) {
    status.name = name;
    statuses.push_back(std::move(status));
  }
  return statuses;
}

}  // namespace hitless::mailbox
